//! Threads that help with signatures, only while copies come faster than the core thread checks them.
//!
//! The core thread works through a group of datagrams in order, and the helpers keep ahead of it.
//! It never depends on them: what no helper has proven in time, it checks itself.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{JoinHandle, Thread};
use std::time::Duration;

use arc_swap::ArcSwap;
use evencast_proto::{Production, Proven, Unchecked};
use evencast_sys::host::clock;
use evencast_types::Instant;

/// A smaller backlog is nearly gone before a sleeping helper would be awake.
const WORTH_WAKING: usize = 8;
/// Pairs come often at any steady load, and would keep the helpers awake for little gain.
const WORTH_SHARING: usize = 3;
/// Admission learns of a false signature only when the core comes to it, so a round takes no more of one key.
const MOST_FOR_KEY: usize = 4;
/// A helper that has found no work for this long goes back to sleep.
const LINGER: Duration = Duration::from_micros(200);
/// Over time a helper waits awake for one part in this many, so a steady load keeps none spinning.
const IDLE_ONE_PART_IN: u32 = 50;
const IDLE_BURST: Duration = Duration::from_millis(20);
/// About two checks. A helper that takes longer has been stalled.
const PATIENCE: Duration = Duration::from_micros(50);

struct Task {
    signature: Unchecked,
    is_taken: AtomicBool,
    outcome: OnceLock<Option<Proven>>,
}

impl Task {
    fn is_waiting(&self) -> bool {
        !self.is_taken.load(Ordering::Relaxed)
    }

    fn take(&self) -> bool {
        self.is_waiting() && !self.is_taken.swap(true, Ordering::Relaxed)
    }

    fn run(&self) -> Option<&Proven> {
        self.outcome.get_or_init(|| self.signature.check::<Production>()).as_ref()
    }
}

/// One place for each datagram of a group.
#[derive(Default)]
pub struct Round(Vec<Option<Task>>);

impl Round {
    /// With none, the core checks that datagram's signature in the ordinary way.
    pub fn proof(&self, place: usize) -> Option<Proven> {
        let task = self.0.get(place)?.as_ref()?;
        if task.take() {
            return task.run().cloned();
        }
        let give_up = clock::mono() + PATIENCE;
        while task.outcome.get().is_none() && clock::mono() < give_up {
            // A later one has to be checked anyway.
            match self.0[place..].iter().flatten().find(|later| later.take()) {
                Some(later) => _ = later.run(),
                None => std::hint::spin_loop(),
            }
        }
        task.outcome.get()?.clone()
    }
}

#[derive(Default)]
struct Bench {
    round: ArcSwap<Round>,
    awake: AtomicUsize,
    is_closed: AtomicBool,
}

pub struct Checkers {
    bench: Arc<Bench>,
    most: usize,
    helpers: Vec<JoinHandle<()>>,
}

impl Checkers {
    /// The helpers start at the first backlog.
    pub fn new(most: usize) -> Self {
        Self { bench: Arc::default(), most, helpers: Vec::new() }
    }

    /// Shares out the signatures of a group of `datagrams`, if that would be quicker.
    pub fn share(
        &mut self,
        datagrams: usize,
        signatures: impl Iterator<Item = Option<Unchecked>>,
    ) -> Option<Arc<Round>> {
        let awake = self.bench.awake.load(Ordering::Relaxed);
        let enough = if awake > 0 { WORTH_SHARING } else { WORTH_WAKING };
        if self.most == 0 || datagrams < enough {
            return None;
        }
        let task = |signature| Task { signature, is_taken: AtomicBool::new(false), outcome: OnceLock::new() };
        let mut keys = Vec::with_capacity(datagrams);
        let mut has_room = |signature: &Unchecked| {
            keys.push(signature.key);
            keys.iter().filter(|&&key| key == signature.key).count() <= MOST_FOR_KEY
        };
        let round = Arc::new(Round(signatures.map(|it| it.filter(&mut has_room).map(task)).collect()));
        let tasks = round.0.iter().flatten().count();
        if tasks < enough {
            return None;
        }
        self.bench.round.store(Arc::clone(&round));
        if tasks >= WORTH_WAKING && awake < self.most {
            self.wake();
        }
        Some(round)
    }

    /// Each helper wakes the one hired before it, so the core thread pays for one waking.
    fn wake(&mut self) {
        while self.helpers.len() < self.most {
            let (bench, next) = (Arc::clone(&self.bench), self.helpers.last().map(|it| it.thread().clone()));
            match std::thread::Builder::new().name("evencast-check".into()).spawn(move || help(&bench, next))
            {
                Ok(helper) => self.helpers.push(helper),
                Err(_) => self.most = self.helpers.len(),
            }
        }
        self.helpers.last().into_iter().for_each(|helper| helper.thread().unpark());
    }
}

impl Drop for Checkers {
    fn drop(&mut self) {
        self.bench.is_closed.store(true, Ordering::Release);
        for helper in self.helpers.drain(..) {
            helper.thread().unpark();
            let _ = helper.join();
        }
    }
}

fn help(bench: &Bench, next: Option<Thread>) {
    let mut idle_allowance_whole_at = Instant::ZERO;
    while !bench.is_closed.load(Ordering::Acquire) {
        bench.awake.fetch_add(1, Ordering::Relaxed);
        loop {
            while work(bench, next.as_ref()) {}
            let idle_from = clock::mono();
            if idle_allowance_whole_at > idle_from + IDLE_BURST * IDLE_ONE_PART_IN {
                break;
            }
            let has_work = || bench.round.load().0.iter().flatten().any(Task::is_waiting);
            while !has_work() && clock::mono() < idle_from + LINGER {
                std::hint::spin_loop();
            }
            let idle = clock::mono() - idle_from;
            idle_allowance_whole_at = idle_allowance_whole_at.max(idle_from) + idle * IDLE_ONE_PART_IN;
            if idle >= LINGER {
                break;
            }
        }
        bench.awake.fetch_sub(1, Ordering::Relaxed);
        std::thread::park();
    }
}

/// Checks the first signature that is waiting, and says whether there was one.
fn work(bench: &Bench, next: Option<&Thread>) -> bool {
    let round = bench.round.load();
    let mut tasks = round.0.iter().flatten();
    let Some(task) = tasks.find(|task| task.take()) else { return false };
    if tasks.filter(|task| task.is_waiting()).count() >= WORTH_SHARING {
        next.into_iter().for_each(Thread::unpark);
    }
    task.run();
    true
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use evencast_proto::SecretKey;
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_types::{Member, NodeId, Roster, Rules, Sequence, WallTime};

    use super::*;

    /// Every third place has no signature, and every fifth one for another venue.
    fn signature(place: usize) -> Option<Unchecked> {
        let (id, secret) = (NodeId(1), SecretKey::from_bytes([place as u8 % 4; 32]));
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7400);
        let member = Member { id, name: "ams".into(), keys: vec![secret.public()], address, gateway: None };
        let roster =
            Roster::new("venue".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        let (previous, first) = (Place::default(), Sequence(1 + place as u64));
        let header = Header { publisher: id, previous, first, count: 0, instant: WallTime::ZERO };
        let venue = if place.is_multiple_of(5) { "another" } else { "venue" };
        let batch = Draft::default().sign::<Production>(header, &secret, venue);
        Unchecked::new(batch, &Arc::new(roster)).filter(|_| !place.is_multiple_of(3))
    }

    #[test]
    fn each_place_gets_the_proof_of_its_own_signature_or_none() {
        let (mut checkers, signatures) = (Checkers::new(3), (0..60).map(signature).collect::<Vec<_>>());
        let mut proofs = 0;
        for _ in 0..20 {
            let round = checkers.share(60, signatures.iter().cloned()).unwrap();
            for (place, signature) in signatures.iter().enumerate() {
                let proof = round.proof(place);
                assert!(
                    proof.is_none() || proof == signature.as_ref().and_then(Unchecked::check::<Production>)
                );
                assert!(proof.is_none() || !place.is_multiple_of(5));
                proofs += usize::from(proof.is_some());
            }
        }
        assert!(proofs > 0);
    }

    #[test]
    fn a_stalled_helper_leaves_its_signature_to_the_core() {
        let task = Task { signature: signature(1).unwrap(), is_taken: true.into(), outcome: OnceLock::new() };
        assert_eq!(Round(vec![Some(task)]).proof(0), None);
    }

    #[test]
    fn one_key_cannot_fill_a_round() {
        let round = Checkers::new(1).share(60, (0..60).map(signature)).unwrap();
        assert_eq!(round.0.iter().flatten().count(), 4 * MOST_FOR_KEY);
    }

    #[test]
    fn no_helper_starts_without_a_backlog() {
        let mut checkers = Checkers::new(3);
        assert!(checkers.share(5, (0..5).map(signature)).is_none() && checkers.helpers.is_empty());
    }
}
