//! Charges each token for the memory of its bookmarks, and of the cursors that the node keeps for it. One that is over
//! its share waits, and the others do not. See `journal/bounded-cursors.md`.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::access::Sender;
use crate::server::TICK;
use crate::shared::lock;

/// A bookmark of up to this size never waits.
pub const SMALL_BOOKMARK_BYTES: usize = 64 << 10;
/// Past this, only one of a token's bookmarks goes on arriving.
const ARRIVING_BYTES: usize = 32 << 20;
/// The others wait for that one, so it is ended unless it sends [`LEAD_STEP_BYTES`] more within each such time.
const LEAD_STEP_LIMIT: Duration = Duration::from_secs(5);
const LEAD_STEP_BYTES: usize = 64 << 10;
/// Past this, a token's bookmarks wait until its cursors have shrunk, or their connections have ended.
const KEPT_BYTES: usize = 256 << 20;
/// Cursors also grow after they have been let in. Past this, those that are not small are ended.
const MOST_KEPT_BYTES: usize = 2 * KEPT_BYTES;
const SMALL_CURSOR_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Held {
    /// Of bookmarks that have yet to be read.
    arriving: usize,
    kept: usize,
    /// Whether the bookmark that goes on past [`ARRIVING_BYTES`] is among those.
    leads: bool,
}

/// The clients of a node that asks for no token share one.
#[derive(Default)]
pub struct Budgets(FxHashMap<Option<Sender>, Arc<Mutex<Held>>>);

impl Budgets {
    pub fn charge(&mut self, sender: Option<Sender>) -> Charge {
        Charge {
            all: Arc::clone(self.0.entry(sender).or_default()),
            own: Held::default(),
            step: Step::default(),
        }
    }
}

/// One connection's part of its token's budget. Dropping it frees that.
pub struct Charge {
    all: Arc<Mutex<Held>>,
    own: Held,
    step: Step,
}

/// A leader's progress towards its next [`LEAD_STEP_BYTES`].
#[derive(Default)]
struct Step {
    bytes: usize,
    /// It counts ticks, so that a pause of this process is not taken for the client's.
    age: Duration,
}

impl Charge {
    pub fn add_arriving(&mut self, bytes: usize) {
        lock(&self.all).arriving += bytes;
        self.own.arriving += bytes;
    }

    /// Takes the lead, if that is needed and free.
    pub fn try_to_lead(&mut self) {
        if self.must_wait() {
            let mut all = lock(&self.all);
            self.own.leads |= all.kept <= KEPT_BYTES && !std::mem::replace(&mut all.leads, true);
        }
    }

    /// The connection is left unread meanwhile.
    pub fn must_wait(&self) -> bool {
        self.own.arriving > SMALL_BOOKMARK_BYTES && !self.own.leads && {
            let all = lock(&self.all);
            all.kept > KEPT_BYTES || all.arriving > ARRIVING_BYTES
        }
    }

    /// Counts bytes from the socket, since one piece of a bookmark can take long on a slow link.
    pub fn handle_read(&mut self, bytes: usize) {
        self.step.bytes += bytes;
        if self.step.bytes >= LEAD_STEP_BYTES {
            self.step = Step::default();
        }
    }

    /// Call it at each tick at which the node awaits more of the bookmark. True once the connection must end.
    pub fn handle_tick(&mut self) -> bool {
        if self.own.leads {
            self.step.age += TICK;
        }
        self.step.age > LEAD_STEP_LIMIT
    }

    /// Its bookmark has been read or dropped, and this much is kept for it now.
    pub fn keep(&mut self, bytes: usize) {
        let own = std::mem::replace(&mut self.own, Held { kept: bytes, ..Held::default() });
        let mut all = lock(&self.all);
        all.arriving -= own.arriving;
        all.kept = all.kept - own.kept + bytes;
        all.leads &= !own.leads;
    }

    pub fn must_end(&self) -> bool {
        self.own.kept > SMALL_CURSOR_BYTES && lock(&self.all).kept > MOST_KEPT_BYTES
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.keep(0);
    }
}

#[test]
fn a_token_over_its_share_waits_alone_and_one_of_its_bookmarks_always_goes_on() {
    let mut budgets = Budgets::default();
    let [mut first, mut second, mut small, mut other] = [(1, 20 << 20), (1, 20 << 20), (1, 9), (2, 20 << 20)]
        .map(|(token, bytes)| {
            let mut charge = budgets.charge(Some(Sender(token)));
            charge.add_arriving(bytes);
            charge
        });
    let waits = |charge: &mut Charge| {
        charge.try_to_lead();
        charge.must_wait()
    };
    assert_eq!([&mut first, &mut second, &mut small, &mut other].map(waits), [false, true, false, false]);
    first.keep(KEPT_BYTES + 1);
    assert_eq!([&mut second, &mut small, &mut other].map(waits), [true, false, false]);
    assert!(!first.must_end());
    first.keep(MOST_KEPT_BYTES + 1);
    small.keep(9);
    other.keep(KEPT_BYTES);
    assert_eq!([&first, &small, &other].map(Charge::must_end), [true, false, false]);
    drop(first);
    assert!(!waits(&mut second));
}

#[test]
fn only_a_leader_that_stops_or_drips_is_ended() {
    let ticks = LEAD_STEP_LIMIT.div_duration_f32(TICK) as usize;
    let ends_at = |charge: &mut Charge, bytes_per_tick| {
        charge.try_to_lead();
        (0..10 * ticks).find(|_| {
            charge.handle_read(bytes_per_tick);
            charge.handle_tick()
        })
    };
    for (bytes_per_tick, end) in [(0, Some(ticks)), (100, Some(ticks)), (LEAD_STEP_BYTES / ticks + 1, None)] {
        let mut budgets = Budgets::default();
        let [mut leader, mut next] = [None; 2].map(|token| budgets.charge(token));
        leader.add_arriving(ARRIVING_BYTES);
        assert_eq!(ends_at(&mut leader, 0), None, "it holds up nobody yet");
        next.add_arriving(ARRIVING_BYTES + 1);
        assert_eq!(ends_at(&mut leader, bytes_per_tick), end);
        assert_eq!(ends_at(&mut next, 0), None, "it is left unread");
        drop(leader);
        assert_eq!(ends_at(&mut next, 0), Some(ticks), "its time begins with its lead");
    }
}
