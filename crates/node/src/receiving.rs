//! The core thread's part of the way from the port to subscribers: which datagrams go first, and when it calls for help.

use std::sync::Arc;
use std::time::Duration;

use evencast_api::Link;
use evencast_proto::{Arrived, Keyring, Production, Unchecked};
use evencast_store::Log;
use evencast_sys::host::{Inbox, clock};
use evencast_types::Instant;
use smallvec::SmallVec;

use crate::clocks::Clocks;
use crate::helpers::Helpers;
use crate::port::{Parcel, Port, new_inbox};
use crate::sender::Forwarders;
use crate::shared::Shared;
use crate::status::SocketCounters;

const DATAGRAMS_PER_TURN: usize = 64;
/// Each turn ends by waking other threads. A node that is behind saves much of that, and so catches up.
const DATAGRAMS_PER_LONG_TURN: usize = 256;
/// Each hand-over costs a write to every subscriber, but the first of these waits for the last one's check.
/// A larger backlog is handed over in two halves, which clears it sooner.
const DATAGRAMS_PER_HAND_OVER: usize = 32;
/// Behind a backlog the socket is still emptied, so that it is the intake that decides what waits and what is dropped.
const MOST_QUEUED_PER_TURN: usize = 1024;
/// Datagrams that have waited less are read in order of arrival, which costs less than the intake does.
const SHORT_BACKLOG: Duration = Duration::from_millis(1);
/// So many that carry no orders go to the intake however new they are, and orders pass them there.
const CROWD: usize = 24;
/// A turn takes this many from the intake that carry no orders, or as many as it takes that do. Some take 100 us.
const OTHERS_PER_TURN: usize = 8;
/// Fewer are read before a sleeping helper would be awake.
const WORTH_A_READER: usize = 16;
/// A helper that has been at one read for longer has stalled, and the core thread reads past it.
const PATIENCE: Duration = Duration::from_micros(400);

type Core = evencast_proto::Core<Production, Log>;
type Turn<'a> = SmallVec<[(Arrived, &'a mut [u8]); 8]>;

pub struct Receiving {
    /// It is dropped first, and so ends the threads that read the port.
    checks: Checks,
    port: Arc<Port>,
    parcel: Parcel,
    /// How many of the parcel's datagrams have been taken, and their bytes.
    taken: (usize, usize),
    /// For reading past a helper that has stalled.
    spare: Option<Inbox>,
    /// Since when a helper has been in the way of every read.
    barred_since: Option<Instant>,
    /// The last read found the socket empty.
    is_dry: bool,
    invitation: Invitation,
    emptied: Instant,
    /// Datagrams, their bytes, and reads that failed.
    counts: [u64; 3],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Invitation {
    None,
    Open,
    /// A helper may still be reading.
    Withdrawn,
}

struct Checks {
    helpers: Helpers,
    unchecked: Vec<Unchecked>,
}

impl Receiving {
    pub fn new(shared: Arc<Shared>, keyring: &Keyring, helpers: usize) -> Self {
        let port = Arc::new(Port::new(shared, keyring));
        Self {
            checks: Checks { helpers: Helpers::new(helpers, Some(Arc::clone(&port))), unchecked: Vec::new() },
            port,
            parcel: Parcel::default(),
            taken: (0, 0),
            spare: None,
            barred_since: None,
            is_dry: true,
            invitation: Invitation::None,
            emptied: clock::mono(),
            counts: [0; 3],
        }
    }

    /// All that came before then has been given to the core, or to its intake.
    pub fn emptied(&self) -> Instant {
        self.unread().first().map_or(self.emptied, |(arrived, _)| arrived.mono.min(self.emptied))
    }

    pub fn count(&self, counters: &mut SocketCounters) {
        [counters.datagrams_received, counters.bytes_received, counters.receive_errors] = self.counts;
    }

    fn unread(&self) -> &[(Arrived, usize)] {
        &self.parcel.labels[self.taken.0..]
    }

    /// After a sleep that `began` then. The kernel has said whether the socket `has_any`.
    pub fn read_if(&mut self, has_any: bool, began: Instant) {
        if has_any {
            self.read(began);
        } else {
            self.emptied = self.emptied.max(began);
        }
    }

    /// Reads the port, unless the last parcel has more. True if there are datagrams to take.
    pub fn read(&mut self, began: Instant) -> bool {
        if !self.unread().is_empty() {
            return true;
        }
        if self.port.read(&mut self.parcel, began) {
            self.emptied = self.emptied.max(self.parcel.emptied);
            self.barred_since = None;
        } else if began > self.port.helped_at().max(*self.barred_since.get_or_insert(began)) + PATIENCE {
            self.port.fill(self.spare.get_or_insert_with(new_inbox), &mut self.parcel, began);
        } else {
            self.is_dry = true;
            return false;
        }
        let Parcel { read, read_bytes, errors, .. } = self.parcel;
        for (count, more) in self.counts.iter_mut().zip([read, read_bytes, errors]) {
            *count += more;
        }
        (self.taken, self.is_dry) = ((0, 0), read == 0);
        if self.unread().len() >= WORTH_A_READER
            && self.checks.helpers.wake_a_reader()
            && std::mem::replace(&mut self.invitation, Invitation::Open) != Invitation::Open
        {
            self.port.set_inviting(true);
        }
        !self.unread().is_empty()
    }

    /// Whether nothing is left but what the socket will tell of. If not, take another turn at once.
    pub fn may_rest(&mut self) -> bool {
        if !self.unread().is_empty() || self.checks.helpers.has_any() {
            return false;
        }
        if self.invitation == Invitation::Open && self.is_dry {
            self.port.set_inviting(false);
            self.invitation = Invitation::Withdrawn;
        }
        if self.invitation == Invitation::Withdrawn && self.port.is_left_alone() {
            self.invitation = Invitation::None;
        }
        self.invitation == Invitation::None
    }

    /// Gives the core some of what has been read, and subscribers its orders. Returns the longest that any of it waited.
    pub fn take_turn(
        &mut self,
        core: &mut Core,
        link: &mut Link,
        clocks: &Clocks,
        relays: &mut Forwarders,
        now: Instant,
    ) -> Duration {
        let mut queued;
        let turn: Turn<'_> = if core.has_queued() || self.has_backlog(now) {
            self.queue_all(core, now);
            relays.take(core);
            queued = take_queued(core);
            queued.iter_mut().map(|(arrived, bytes)| (*arrived, &mut bytes[..])).collect()
        } else {
            take(&mut self.parcel, &mut self.taken, DATAGRAMS_PER_TURN).collect()
        };
        let waited = now - turn.iter().map(|(arrived, _)| arrived.mono).fold(now, Instant::min);
        self.checks.take_in(turn, core, link, clocks);
        self.port.set_keyring(core.keyring());
        waited
    }

    fn has_backlog(&self, now: Instant) -> bool {
        let unread = self.unread();
        let is_late =
            |(first, _): &(Arrived, _)| now - first.mono > SHORT_BACKLOG || self.parcel.lacks_stamps;
        (self.parcel.has_more || unread.len() >= DATAGRAMS_PER_TURN) && unread.first().is_some_and(is_late)
            || unread.iter().filter(|(arrived, _)| !arrived.is_part_of_batch()).count() >= CROWD
    }

    fn queue_all(&mut self, core: &mut Core, began: Instant) {
        let mut count = 0;
        loop {
            count += self.unread().len();
            while !self.unread().is_empty() {
                let group = Vec::from_iter(take(&mut self.parcel, &mut self.taken, DATAGRAMS_PER_TURN));
                core.read_group_ahead(group.iter().map(|(_, bytes)| &**bytes));
                for (arrived, bytes) in group {
                    core.queue_datagram(arrived, bytes);
                }
            }
            if count >= MOST_QUEUED_PER_TURN || !self.parcel.has_more || !self.read(began) {
                return;
            }
        }
    }

    /// Takes in the batches that the last group left with helpers.
    pub fn finish_checks(&mut self, core: &mut Core, link: &mut Link) {
        if self.checks.helpers.has_any() {
            self.checks.hand_over(core, link);
        }
    }
}

fn take<'a>(
    parcel: &'a mut Parcel,
    taken: &mut (usize, usize),
    most: usize,
) -> impl Iterator<Item = (Arrived, &'a mut [u8])> {
    let mut bytes = &mut parcel.bytes[taken.1..];
    parcel.labels[taken.0..].iter().take(most).map_while(move |&(arrived, length)| {
        *taken = (taken.0 + 1, taken.1 + length);
        Some((arrived, bytes.split_off_mut(..length)?))
    })
}

fn take_queued(core: &mut Core) -> Vec<(Arrived, Box<[u8]>)> {
    let most = if core.is_behind() { DATAGRAMS_PER_LONG_TURN } else { DATAGRAMS_PER_TURN };
    let (mut taken, mut others) = (Vec::new(), 0);
    while taken.len() < most
        && others < OTHERS_PER_TURN.max(taken.len() - others)
        && let Some(next) = core.poll_queued()
    {
        others += usize::from(!next.0.is_part_of_batch());
        taken.push(next);
    }
    taken
}

impl Checks {
    /// What carries no orders goes last, while helpers check the rest.
    fn take_in(&mut self, turn: Turn<'_>, core: &mut Core, link: &mut Link, clocks: &Clocks) {
        let (mut parts, mut others): (Turn<'_>, Turn<'_>) =
            turn.into_iter().partition(|it| it.0.is_part_of_batch());
        if parts.is_empty() && self.helpers.has_any() {
            self.hand_over(core, link);
        }
        let group = DATAGRAMS_PER_HAND_OVER.max(parts.len().div_ceil(2));
        for group in parts.chunks_mut(group).chain(others.chunks_mut(usize::MAX)) {
            // The others are few, so helpers have had no time yet.
            if !group[0].0.is_part_of_batch() {
                self.helpers.extend_term();
            }
            core.read_group_ahead(group.iter().map(|(_, bytes)| &**bytes));
            for (arrived, bytes) in group {
                arrived.at = clocks.of_venue(arrived.at);
                core.open_datagram(*arrived, bytes, &mut self.unchecked);
                self.unchecked.drain(..).for_each(|signature| self.helpers.add(signature));
            }
            self.hand_over(core, link);
        }
    }

    fn hand_over(&mut self, core: &mut Core, link: &mut Link) {
        let mut landing = core.landing();
        self.helpers.end_group(|signature| landing.take(signature));
        link.hand_over(landing);
    }
}
