//! A burst on its way out, shared by all sending threads without a lock.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use evencast_proto::Departure;
use evencast_types::Instant;

use super::copies::Copies;
use super::outlet::{GROUP, Outlet, Packets};

/// Any copy may be this late.
const LEAST_SLIP: Duration = Duration::from_micros(50);
/// Well under the 1% of peers that the head start forgives.
const FORGIVEN_ONE_IN: usize = 256;
/// A loose shard may leave this much before its time, so that threads send it while they would otherwise wait.
pub const LOOSE: Duration = Duration::from_micros(400);

/// The departures of a flight lie on two tracks, each in order of time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Track {
    Exact,
    Loose,
}

/// No thread has a share of a flight. Each claims a few copies as they fall due, so one that
/// stalls holds back those few and the others carry on.
pub struct Flight<C> {
    pub copies: C,
    /// Its departures were moved before it came here.
    pub is_postponed: bool,
    /// Where the loose track begins.
    first_loose: usize,
    /// For each block of `GROUP` departures, its copies if some thread has sealed them ahead.
    sealed: Vec<OnceLock<Packets>>,
    /// Set by the first claim: a flight that starts late moves whole, and stays fair. One with crowds
    /// does not, since threads have been called for its booked times.
    slip: OnceLock<Duration>,
    progress: Progress,
}

/// On a cache line of its own, since every claim writes it and every seal reads `copies`.
#[derive(Default)]
#[repr(align(128))]
struct Progress {
    /// By track: the place of its next departure.
    claimed: [AtomicUsize; 2],
    sent: AtomicUsize,
    worst_late_ns: AtomicU64,
}

impl<C: Copies> Flight<C> {
    pub fn new(copies: C, first_loose: usize, has_crowds: bool, is_postponed: bool) -> Self {
        let blocks = if has_crowds { first_loose.div_ceil(GROUP) } else { 0 };
        let slip = if has_crowds { Duration::ZERO.into() } else { OnceLock::new() };
        Self {
            copies,
            is_postponed,
            first_loose,
            slip,
            sealed: vec![OnceLock::new(); blocks],
            progress: Progress { claimed: [0, first_loose].map(AtomicUsize::new), ..Progress::default() },
        }
    }

    /// Nobody waits for this: a block that is not ready in time is sealed by the thread that sends it.
    pub fn seal_ahead(&self, block: usize, outlet: &mut Outlet) {
        let departures = self.up_to_end(Track::Exact).chunks(GROUP).nth(block).unwrap_or_default();
        if block * GROUP >= self.claimed(Track::Exact).load(Ordering::Relaxed) {
            outlet.seal(&self.copies, departures);
            let _ = self.sealed[block].set(outlet.set_aside());
        }
    }

    /// Puts claimed copies in `outlet`, sealed.
    pub fn load(&self, mut claim: Range<usize>, outlet: &mut Outlet) {
        while !claim.is_empty() {
            let (block, first) = (claim.start / GROUP, claim.start % GROUP);
            let count = claim.len().min(GROUP - first);
            match self.sealed.get(block).filter(|_| claim.start < self.first_loose).and_then(OnceLock::get) {
                Some(packets) => outlet.take_up(packets, first, count),
                None => outlet.seal(&self.copies, &self.copies.departures()[claim.start..][..count]),
            }
            claim.start += count;
        }
    }

    /// How much later than booked the whole flight goes.
    pub fn slip(&self) -> Duration {
        self.slip.get().copied().unwrap_or_default()
    }

    /// The departures as far as this track's last.
    fn up_to_end(&self, track: Track) -> &[Departure] {
        let all = self.copies.departures();
        if track == Track::Exact { &all[..self.first_loose] } else { all }
    }

    fn claimed(&self, track: Track) -> &AtomicUsize {
        &self.progress.claimed[track as usize]
    }

    /// When the first departure that nobody has claimed is due.
    pub fn next_at(&self, track: Track) -> Option<Instant> {
        let claimed = self.claimed(track).load(Ordering::Relaxed);
        self.up_to_end(track).get(claimed).map(|departure| departure.at + self.slip())
    }

    /// Until when the first loose shard that nobody has claimed gives way to timed copies.
    pub fn latest_shard(&self) -> Option<Instant> {
        let claimed = self.claimed(Track::Loose).load(Ordering::Relaxed);
        self.copies.departures().get(claimed).map(|shard| shard.latest() + self.slip())
    }

    /// When so many exact copies will be due that the head start could not forgive them all.
    pub fn many_at(&self) -> Option<Instant> {
        let (exact, claimed) =
            (self.up_to_end(Track::Exact), self.claimed(Track::Exact).load(Ordering::Relaxed));
        exact.get(claimed + exact.len() / FORGIVEN_ONE_IN).or(exact.last()).map(|it| it.at + self.slip())
    }

    /// Claims up to `most` of the departures that are due by `now`. Call it once the first is.
    pub fn claim(&self, track: Track, now: Instant, most: usize) -> Range<usize> {
        let departures = self.up_to_end(track);
        let slip = || Some(now - departures[0].at).filter(|&late| late > LEAST_SLIP).unwrap_or_default();
        let now = now - if track == Track::Exact { *self.slip.get_or_init(slip) } else { self.slip() };
        let mut range = 0..0;
        let _ = self.claimed(track).fetch_update(Ordering::Relaxed, Ordering::Relaxed, |first| {
            let due =
                departures[first..].iter().take(most).take_while(|departure| departure.at <= now).count();
            range = first..first + due;
            (due > 0).then_some(range.end)
        });
        range
    }

    /// Notes that `count` claimed copies have left, the latest of them `late`. The caller that
    /// ends the flight learns how late its latest copy was.
    pub fn note_sent(&self, count: usize, late: Duration) -> Option<Duration> {
        let Progress { sent, worst_late_ns, .. } = &self.progress;
        worst_late_ns.fetch_max(late.as_nanos() as u64, Ordering::Relaxed);
        let is_last = sent.fetch_add(count, Ordering::AcqRel) + count == self.copies.departures().len();
        is_last.then(|| Duration::from_nanos(worst_late_ns.load(Ordering::Relaxed)))
    }
}
