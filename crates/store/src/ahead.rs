//! Reads for peers on a thread of its own while the disk is slow, so that their fetches hold up no live order.
//! A quick disk is read directly, which is sooner for the peer.

use std::ops::ControlFlow;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use evencast_proto::batch::Batch;
use evencast_proto::store::{Reach, Unreadable, Visit};
use evencast_types::{NodeId, Sequence};
use parking_lot::Mutex;

use crate::segment::RUN_BYTES;
use crate::shared::Shared;

/// A disk is slow if one answer's slice, which is about this large, takes this long.
const SLICE_BYTES: usize = 16 << 10;
const SLOW_SLICE: Duration = Duration::from_millis(2);
/// It is trusted again after so many quick runs in a row. One may only have been in the page cache.
const QUICK_RUNS: u32 = 8;
const MOST_RUNS: usize = 32;
/// A run is kept at least this long if there is want of room, and at most this long, since its chain may change.
const RUN_LIFE: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// How far a chain is followed to see whether it is in memory.
const MOST_LINKS: usize = 32;

/// Some of a chain, as the thread reads it.
struct Run {
    publisher: NodeId,
    after: Sequence,
    read: OnceLock<Read>,
}

struct Read {
    batches: Vec<Batch>,
    /// What follows them.
    outcome: Result<Reach, Unreadable>,
    was_slow: bool,
    at: Instant,
}

impl Run {
    fn covers(&self, publisher: NodeId, after: Sequence) -> bool {
        let end = self.read.get().and_then(|read| read.batches.last()).map(|last| last.header().end());
        self.publisher == publisher && (after == self.after || self.after < after && Some(after) < end)
    }

    fn is_older_than(&self, age: Duration) -> bool {
        self.read.get().is_some_and(|read| read.at.elapsed() > age)
    }

    fn fill(&self, shared: &Shared) {
        let (began, mut batches, mut bytes) = (Instant::now(), Vec::new(), 0);
        let outcome = shared.visit_chain(self.publisher, self.after, &mut |batch| {
            bytes += batch.bytes().len();
            batches.push(batch);
            if bytes < RUN_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        let outcome = outcome.map(|()| if bytes < RUN_BYTES { Reach::All } else { Reach::MoreSoon });
        let was_slow = began.elapsed() > SLOW_SLICE * bytes.div_ceil(SLICE_BYTES).max(1) as u32;
        self.read.get_or_init(|| Read { batches, outcome, was_slow, at: Instant::now() });
    }
}

#[derive(Default)]
struct Runs {
    all: Vec<Arc<Run>>,
    /// How many more quick runs it takes until the disk is read directly.
    doubt: u32,
}

pub struct Ahead {
    shared: Arc<Shared>,
    runs: Mutex<Runs>,
    /// The thread ends with it.
    requests: Sender<Arc<Run>>,
}

impl Ahead {
    pub fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let ((requests, runs), for_thread) = (mpsc::channel::<Arc<Run>>(), shared.clone());
        thread::Builder::new()
            .name("log-reader".into())
            .spawn(move || runs.iter().for_each(|run| run.fill(&for_thread)))?;
        Ok(Self { shared, runs: Mutex::default(), requests })
    }

    pub fn read(&self, publisher: NodeId, after: Sequence, visit: Visit<'_>) -> Result<Reach, Unreadable> {
        let runs = &mut *self.runs.lock();
        if runs.doubt == 0 || self.is_in_memory(publisher, after) {
            let began = Instant::now();
            let outcome = self.shared.visit_chain(publisher, after, visit);
            if began.elapsed() > SLOW_SLICE && !self.is_in_memory(publisher, after) {
                runs.doubt = QUICK_RUNS;
            }
            return outcome.map(|()| Reach::All);
        }
        let life = RUN_LIFE[usize::from(runs.all.len() < MOST_RUNS)];
        runs.all.retain(|run| !run.is_older_than(life));
        let Some(place) = runs.all.iter().position(|run| run.covers(publisher, after)) else {
            let run = Arc::new(Run { publisher, after, read: OnceLock::new() });
            if runs.all.len() < MOST_RUNS && self.requests.send(run.clone()).is_ok() {
                runs.all.push(run);
            }
            return Ok(Reach::MoreSoon);
        };
        let run = runs.all[place].clone();
        let Some(read) = run.read.get() else { return Ok(Reach::MoreSoon) };
        let first = read.batches.partition_point(|batch| batch.header().end() <= after);
        if read.batches[first..].iter().cloned().try_for_each(visit).is_break() {
            return Ok(Reach::All);
        }
        runs.all.swap_remove(place);
        runs.doubt = if read.was_slow { QUICK_RUNS } else { runs.doubt - 1 };
        read.outcome
    }

    /// Whether all of the chain past `after` is known to be. A copy that has just been lost must not wait in the queue.
    fn is_in_memory(&self, publisher: NodeId, after: Sequence) -> bool {
        let state = self.shared.state.lock();
        let Some(chain) = state.index.chains.get(&publisher) else { return true };
        let recent_start = state.recent_start();
        let entries = std::iter::successors(Some(chain.head.clone()), |entry| {
            let back = entry.back.filter(|&back| back >= recent_start)?;
            state.recent_run(back..back + 1).next()
        });
        let first_recent = chain.waypoint_after(chain.last_end(|it| it.position < recent_start), 0);
        first_recent.is_some_and(|waypoint| waypoint.end <= after)
            || entries.take(MOST_LINKS).any(|entry| entry.header().previous.end <= after)
    }
}
