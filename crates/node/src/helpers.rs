//! Threads that help the core thread, only while datagrams come faster than it takes them in.
//!
//! Helpers own nothing, and each does whatever is waiting. They read the [`Port`] while the core thread invites that. And
//! they decode and check each batch from when the core has let it in. What they have not finished by the end of a group
//! stays with them while the core takes the next. The core never depends on them: what none has proven by then, it
//! checks itself. See journal/helpers-in-place-of-lanes.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{JoinHandle, Thread};
use std::time::Duration;

use crossbeam_queue::ArrayQueue;
use evencast_proto::{FULL_GROUP, Group, Production, Unchecked};
use evencast_sys::host::{clock, seat};
use evencast_types::{Instant, NodeId, Sequence};

use crate::port::{Parcel, Port};

/// A wake-up takes as long as eight checks on a virtual machine, and costs the waker more than one.
const WORTH_WAKING: usize = 7;
/// One more is woken for each so many more that wait.
const WORTH_ANOTHER: usize = 8;
/// Admission learns of a false signature only when the core comes to it, so helpers get no more of one key at a time.
const MOST_FOR_KEY: usize = 4;
const MOST_WAITING: usize = 256;
/// A full group would be little cheaper, and without IFMA it takes as long as the core thread's patience.
const SHARED_GROUP: usize = 4;
/// A helper that has found no work for this long goes back to sleep.
const LINGER: Duration = Duration::from_micros(120);
/// Over time a helper waits awake for one part in this many, so a steady load keeps none spinning.
const IDLE_ONE_PART_IN: u32 = 20;
const IDLE_BURST: Duration = Duration::from_millis(50);
/// Each check earns it this much more. So under load at most twice as many stay awake as are needed, and the core
/// thread seldom has to wake one.
const IDLE_PER_CHECK: Duration = Duration::from_micros(8);
/// About two shared groups of checks. A helper that takes longer has been stalled.
const PATIENCE: Duration = Duration::from_micros(80);

struct Bench {
    port: Option<Arc<Port>>,
    waiting: ArrayQueue<Arc<Unchecked>>,
    sleepers: ArrayQueue<Thread>,
    started: AtomicUsize,
    is_closed: AtomicBool,
}

impl Bench {
    fn awake(&self) -> usize {
        self.started.load(Ordering::Relaxed).saturating_sub(self.sleepers.len())
    }

    fn has_work(&self) -> bool {
        !self.is_closed.load(Ordering::Relaxed)
            && (!self.waiting.is_empty() || self.port.as_ref().is_some_and(|it| it.wants_a_reader()))
    }

    /// Checks the first that wait, all together, and counts them. It leaves their shares to the other threads.
    fn check_some(&self) -> usize {
        let share = match self.awake() {
            0 => FULL_GROUP,
            awake => self.waiting.len().div_ceil(awake + 1).clamp(1, SHARED_GROUP),
        };
        let group = Group::from_iter(std::iter::from_fn(|| self.waiting.pop()).take(share));
        if !group.is_empty() {
            Unchecked::read_all_ahead(group.iter());
            Unchecked::check_all::<Production>(&group);
        }
        group.len()
    }

    fn await_check(&self, signature: &Unchecked) {
        let mut give_up = None;
        while signature.holds().is_none() {
            // If a helper has this one, the later ones have to be checked anyway.
            if self.check_some() == 0 {
                std::hint::spin_loop();
            }
            if signature.holds().is_none()
                && clock::mono() >= *give_up.get_or_insert_with(|| clock::mono() + PATIENCE)
            {
                return;
            }
        }
    }
}

pub struct Helpers {
    bench: Arc<Bench>,
    most: usize,
    helpers: Vec<JoinHandle<()>>,
    /// In order of arrival, each with whether it was put on the bench.
    tasks: VecDeque<(Arc<Unchecked>, bool)>,
    /// Each one's publisher and end. A helper may be writing to the task itself.
    names: VecDeque<(NodeId, Sequence)>,
    /// How many of those are from the group before.
    overdue: usize,
}

impl Helpers {
    /// The helpers start at the first backlog.
    pub fn new(most: usize, port: Option<Arc<Port>>) -> Self {
        let (waiting, sleepers) = (ArrayQueue::new(MOST_WAITING), ArrayQueue::new(most.max(1)));
        let bench = Arc::new(Bench { port, waiting, sleepers, started: 0.into(), is_closed: false.into() });
        Self { bench, most, helpers: Vec::new(), tasks: VecDeque::new(), names: VecDeque::new(), overdue: 0 }
    }

    /// While this holds, call [`Self::end_group`] again, whether or not more datagrams have come.
    pub fn has_any(&self) -> bool {
        !self.tasks.is_empty()
    }

    pub fn add(&mut self, signature: Unchecked) {
        let (name, task) = ((signature.publisher, signature.end), Arc::new(signature));
        // A datagram may carry its sender's batch before, which the core will have by then.
        let is_shared = self.names.iter().filter(|other| other.0 == name.0).count() < MOST_FOR_KEY
            && !self.names.contains(&name)
            && self.bench.waiting.push(Arc::clone(&task)).is_ok();
        self.tasks.push_back((task, is_shared));
        self.names.push_back(name);
        if self.bench.waiting.len() > WORTH_WAKING + WORTH_ANOTHER * self.awake() {
            self.wake();
        }
    }

    /// Gives `take` the signatures in the order in which they were added. Some have yet to be checked.
    pub fn end_group(&mut self, mut take: impl FnMut(&Unchecked)) {
        Unchecked::read_all_ahead(self.tasks.iter().map(|(task, _)| task));
        while let Some((task, is_shared)) = self.tasks.front() {
            if *is_shared && self.overdue == 0 && task.holds().is_none() && self.awake() > 0 {
                break;
            }
            if *is_shared {
                self.bench.await_check(task);
            }
            take(task);
            self.tasks.pop_front();
            self.names.pop_front();
            self.overdue = self.overdue.saturating_sub(1);
        }
        self.overdue = self.tasks.len();
    }

    /// Lets helpers keep what they have not finished for one more group.
    pub fn extend_term(&mut self) {
        self.overdue = 0;
    }

    /// Sees that one is awake to read the port. False if the node has none.
    pub fn wake_a_reader(&mut self) -> bool {
        if self.most > 0 && self.awake() == 0 {
            self.wake();
        }
        self.most > 0
    }

    fn awake(&self) -> usize {
        self.bench.awake()
    }

    fn wake(&mut self) {
        while self.helpers.len() < self.most {
            let bench = Arc::clone(&self.bench);
            match seat::spawn("evencast-help", move || help(&bench)) {
                Ok(helper) => self.helpers.push(helper),
                Err(_) => self.most = self.helpers.len(),
            }
        }
        self.bench.started.store(self.helpers.len(), Ordering::Relaxed);
        if let Some(thread) = self.bench.sleepers.pop() {
            thread.unpark();
        }
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        self.bench.is_closed.store(true, Ordering::Release);
        for helper in self.helpers.drain(..) {
            helper.thread().unpark();
            let _ = helper.join();
        }
    }
}

fn help(bench: &Bench) {
    let (mut idle_allowance_whole_at, mut parcel) = (Instant::ZERO, Parcel::default());
    while !bench.is_closed.load(Ordering::Acquire) {
        loop {
            // Reading comes first, since one helper at most can do that, and the core thread can do the rest.
            while bench.has_work() {
                let has_read = bench.port.as_ref().is_some_and(|port| port.read_for_the_core(&mut parcel));
                if !has_read && let checked @ 1.. = bench.check_some() as u32 {
                    idle_allowance_whole_at =
                        idle_allowance_whole_at - IDLE_PER_CHECK * checked * IDLE_ONE_PART_IN;
                } else if !has_read {
                    // Only the core thread can withdraw its invitation, and it may be waiting for this very core.
                    std::thread::yield_now();
                }
            }
            let idle_from = clock::mono();
            if idle_allowance_whole_at > idle_from + IDLE_BURST * IDLE_ONE_PART_IN {
                break;
            }
            while !bench.has_work() && clock::mono() < idle_from + LINGER {
                std::hint::spin_loop();
            }
            let idle = clock::mono() - idle_from;
            idle_allowance_whole_at = idle_allowance_whole_at.max(idle_from) + idle * IDLE_ONE_PART_IN;
            if idle >= LINGER {
                break;
            }
        }
        _ = bench.sleepers.push(std::thread::current());
        std::thread::park();
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use evencast_proto::SecretKey;
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_types::{Member, NodeId, Roster, Rules, WallTime};

    use super::*;

    /// Every fifth is for another venue.
    fn signature(place: usize, keys: usize) -> Unchecked {
        let (id, secret) = (NodeId((place % keys) as u16), SecretKey::from_bytes([(place % keys) as u8; 32]));
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 7400);
        let member = Member { id, name: "ams".into(), keys: vec![secret.public()], address, gateway: None };
        let roster =
            Roster::new("venue".into(), [0; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        let (previous, first) = (Place::default(), Sequence(1 + place as u64));
        let header = Header { publisher: id, previous, first, count: 0, instant: WallTime::ZERO };
        let venue = if place.is_multiple_of(5) { "another" } else { "venue" };
        let batch = Draft::default().sign::<Production>(header, &secret, venue);
        Unchecked::new(clock::now(), batch, &Arc::new(roster)).unwrap()
    }

    #[test]
    fn each_signature_comes_back_in_order_with_its_own_proof_or_none() {
        let (mut helpers, mut proofs) = (Helpers::new(3, None), 0);
        for _ in 0..10 {
            let signatures: Vec<_> = (0..60).map(|place| signature(place, 60)).collect();
            let truths: Vec<_> =
                signatures.iter().zip(0..).map(|(it, place)| (it.publisher, place % 5 != 0)).collect();
            signatures.into_iter().for_each(|it| helpers.add(it));
            let mut truths = truths.into_iter();
            let mut take = |signature: &Unchecked| {
                let (publisher, truth) = truths.next().unwrap();
                assert!(signature.publisher == publisher && signature.holds().is_none_or(|it| it == truth));
                proofs += usize::from(signature.holds() == Some(true));
            };
            (0..2).for_each(|_| helpers.end_group(&mut take));
            assert!(truths.len() == 0 && !helpers.has_any());
        }
        assert!(proofs > 0);
    }

    #[test]
    fn a_stalled_helper_leaves_its_signature_to_the_core() {
        let taken = signature(1, 2);
        Helpers::new(1, None).bench.await_check(&taken);
        assert_eq!(taken.holds(), None);
    }

    #[test]
    fn helpers_end_though_they_are_still_invited_to_read() {
        let port = Arc::new(crate::port::tests::on_loopback().0);
        let mut helpers = Helpers::new(2, Some(Arc::clone(&port)));
        port.set_inviting(true);
        while port.helped_at() == Instant::ZERO {
            helpers.wake_a_reader();
            std::thread::sleep(Duration::from_millis(1));
        }
        let (tell, told) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            drop(helpers);
            tell.send(())
        });
        assert!(told.recv_timeout(Duration::from_secs(20)).is_ok());
    }

    #[test]
    fn one_key_cannot_fill_the_bench() {
        let mut helpers = Helpers::new(1, None);
        (0..60).for_each(|place| helpers.add(signature(place, 4)));
        assert_eq!(helpers.tasks.iter().filter(|(_, is_shared)| *is_shared).count(), 4 * MOST_FOR_KEY);
    }

    #[test]
    fn a_node_without_helpers_checks_what_waits_together_but_no_batch_twice() {
        let (mut helpers, mut verdicts) = (Helpers::new(0, None), Vec::new());
        [1, 5, 2, 1].into_iter().for_each(|place| helpers.add(signature(place, 60)));
        helpers.end_group(|signature| verdicts.push(signature.holds()));
        assert_eq!(verdicts, [Some(true), Some(false), Some(true), None]);
    }

    /// Three helpers count as awake, and do nothing.
    fn with_stalled_helpers(signatures: usize) -> Helpers {
        let mut helpers = Helpers::new(0, None);
        helpers.bench.started.store(3, Ordering::Relaxed);
        (0..signatures).for_each(|place| helpers.add(signature(place, 60)));
        helpers
    }

    #[test]
    fn a_thread_leaves_the_others_their_shares_of_what_waits() {
        let taken = [1, 8, 30].map(|waiting| with_stalled_helpers(waiting).bench.check_some());
        assert_eq!(taken, [1, 2, SHARED_GROUP]);
    }

    #[test]
    fn an_extended_term_lasts_for_one_group() {
        let (mut helpers, mut verdicts) = (with_stalled_helpers(2), Vec::new());
        helpers.end_group(|_| panic!("helpers have one group's time"));
        helpers.extend_term();
        helpers.end_group(|_| panic!("and one more"));
        helpers.end_group(|signature| verdicts.push(signature.holds()));
        assert_eq!(verdicts, [Some(false), Some(true)]);
    }

    #[test]
    fn no_helper_starts_without_a_backlog() {
        let mut helpers = Helpers::new(3, None);
        (0..WORTH_WAKING).for_each(|place| helpers.add(signature(place, 60)));
        assert!(helpers.helpers.is_empty());
    }
}
