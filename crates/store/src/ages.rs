//! How old the log's records are at least. Only the time for which a node has run counts, since a wall clock may jump.
//! The `ages` file carries that across a restart, with what was confirmed and retired. Without it, every record counts as new.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use evencast_types::Sequence;

use crate::entry::Salt;
use crate::log::Patience;

/// How many samples the greatest age that matters spans.
const SAMPLES: u32 = 160;
/// It is the same whatever the file holds, so that it can be written again on a full disk.
const FILE_BYTES: usize = 4096;
/// The position of a last, false sample, which says that the mirror is kept. A release that keeps none finds it to be past
/// the log's end, and so deletes this file before it writes any record.
const MIRRORED: u64 = u64::MAX;

/// The records before `position` were on disk, and `age` old, at `taken`.
#[derive(Clone)]
struct Sample {
    position: u64,
    age: Duration,
    taken: Instant,
}

impl Sample {
    fn age(&self, now: Instant) -> Duration {
        self.age + (now - self.taken)
    }
}

/// What else the file holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The end of this node's confirmed orders.
    pub confirmed: Sequence,
    /// How far retention has come.
    pub start: u64,
    /// No own batch that is unconfirmed lies before this position.
    pub own_from: u64,
    /// The process that wrote this kept the mirror. Release 0.4.0 does not, and leaves an older one in place.
    pub is_mirrored: bool,
}

#[derive(Clone)]
pub struct Ages {
    /// The greatest age that matters.
    span: Duration,
    /// The oldest first. At most one has reached `span`.
    samples: VecDeque<Sample>,
}

impl Ages {
    pub fn new(patience: Patience) -> Self {
        Self { span: patience.ids.max(patience.least_age), samples: VecDeque::new() }
    }

    /// The log is on disk up to here.
    pub fn end(&self) -> u64 {
        self.samples.back().map_or(0, |last| last.position)
    }

    pub fn note(&mut self, now: Instant, position: u64) {
        let is_due = self.samples.back().is_none_or(|last| last.age(now) >= self.span / SAMPLES);
        if is_due && position > self.end() {
            self.samples.push_back(Sample { position, age: Duration::ZERO, taken: now });
        }
        while self.samples.get(1).is_some_and(|second| second.age(now) >= self.span) {
            self.samples.pop_front();
        }
    }

    /// The records before this position are at least `age` old.
    pub fn older_than(&self, now: Instant, age: Duration) -> u64 {
        self.samples.iter().rfind(|sample| sample.age(now) >= age).map_or(0, |sample| sample.position)
    }

    pub fn encode(&self, now: Instant, salt: Salt, progress: &Progress) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_u64_le(progress.confirmed.0);
        out.put_u64_le(progress.start);
        for sample in &self.samples {
            out.put_u64_le(sample.position);
            out.put_u64_le(sample.age(now).min(self.span).as_millis() as u64);
        }
        out.put_u64_le(if progress.is_mirrored { MIRRORED } else { 0 });
        out.resize(FILE_BYTES - size_of::<u64>() - size_of::<u32>(), 0);
        out.put_u64_le(progress.own_from);
        out.put_u32_le(salt.checksum(0, &out));
        out
    }

    pub fn decode(now: Instant, salt: Salt, patience: Patience, bytes: &[u8]) -> Option<(Self, Progress)> {
        let (mut bytes, own_from) = salt.checked(bytes)?.split_last_chunk()?;
        let (confirmed, start) = (Sequence(bytes.try_get_u64_le().ok()?), bytes.try_get_u64_le().ok()?);
        let sample = || {
            let position = bytes.try_get_u64_le().ok().filter(|&position| position > 0)?;
            Some(Sample { position, age: Duration::from_millis(bytes.try_get_u64_le().ok()?), taken: now })
        };
        let mut samples: VecDeque<_> = std::iter::from_fn(sample).collect();
        let is_mirrored = samples.pop_back_if(|last| last.position == MIRRORED).is_some();
        let progress = Progress { confirmed, start, own_from: u64::from_le_bytes(*own_from), is_mirrored };
        Some((Self { samples, ..Self::new(patience) }, progress))
    }
}
