//! Each test spoils a good record of writers in one way, and names exactly the promises that this must break.

use evencast_checker::record::{
    Call, Deed, Digest, Fact, Mark, Taped, TapedOrder, Terms, Ticket, TimedFact, Told,
};
use evencast_checker::{Promise, judge};
use evencast_types::{NodeId, OrderId, WallTime};

const FIRM: NodeId = NodeId(0);
const NAME: Digest = Digest(7);

/// Each order has a block of its own, whose number is also its time.
#[derive(Default)]
struct Story {
    facts: Vec<Fact>,
    blocks: u64,
    lapsed: Vec<(NodeId, Digest, u64)>,
}

impl Story {
    /// Writer 0 has opened, and its first call has counted.
    fn new() -> Self {
        let story = Self { facts: vec![Fact::Tape(0, Taped::From(0))], ..Self::default() };
        story.open(false).write((0, 1), 0, None, None).tell((0, 0), Told::Counts)
    }

    fn tape(mut self, bytes: &[u8], terms: Terms) -> Self {
        let (number, time) = (self.blocks, WallTime::from_nanos(self.blocks));
        let ticket = Ticket::new(FIRM, OrderId(number.into()), bytes);
        let orders = vec![TapedOrder { ticket, sequence: number, instant: time, time, late: false, terms }];
        let lapsed = std::mem::take(&mut self.lapsed);
        self.facts
            .push(Fact::Tape(0, Taped::Block { number, digest: Digest(number), end: time, orders, lapsed }));
        self.blocks += 1;
        self
    }

    fn open(self, standby: bool) -> Self {
        self.tape(&[], Terms { writer: Some((FIRM, NAME, Deed::Open { standby })), ..Terms::default() })
    }

    fn lapse(mut self) -> Self {
        self.lapsed.push((FIRM, NAME, 0));
        self
    }

    fn write(
        mut self,
        (number, turn): (u64, u64),
        place: u8,
        expires: Option<u64>,
        void: Option<Mark>,
    ) -> Self {
        let bytes = [number as u8, place];
        let call = Call { firm: FIRM, number, place: place.into(), expires: expires.is_some() };
        self.facts.push(Fact::Called(Digest::of(&bytes), call));
        let writer = Some((FIRM, NAME, Deed::Write { number, turn }));
        self.tape(&bytes, Terms { expires: expires.map(WallTime::from_nanos), writer, void })
    }

    fn tell(mut self, (number, place): (u8, u8), told: Told) -> Self {
        self.facts.push(Fact::Told(Digest::of(&[number, place]), told));
        self
    }

    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        let verdict = judge(&Vec::from_iter(self.facts.into_iter().map(|fact| TimedFact { at_us: 0, fact })));
        assert_eq!(verdict.broken.keys().copied().collect::<Vec<_>>(), promises, "{verdict}");
    }
}

#[test]
fn a_stale_order_that_counts_and_a_fresh_one_that_is_expired() {
    let expired = Some(Mark::Expired);
    Story::new().write((0, 2), 1, Some(1), expired).write((0, 3), 2, Some(3), None).breaks(&[]);
    Story::new().write((0, 2), 1, Some(1), None).breaks(&[Promise::Expiry]);
    Story::new().write((0, 2), 1, Some(2), expired).breaks(&[Promise::Expiry]);
}

#[test]
fn an_order_that_counts_twice_out_of_turn_or_after_a_later_call() {
    Story::new().write((0, 1), 0, None, Some(Mark::Other)).breaks(&[]);
    Story::new().write((0, 2), 0, None, None).breaks(&[Promise::Turns]);
    Story::new().write((0, 3), 1, None, None).breaks(&[Promise::Turns]);
    Story::new().write((0, 2), 2, None, None).write((0, 3), 1, None, None).breaks(&[Promise::Turns]);
}

#[test]
fn an_outcome_that_the_tape_belies() {
    Story::new().tell((0, 0), Told::NeverCounts).breaks(&[Promise::Turns]);
    let void = || Story::new().write((0, 2), 1, Some(1), Some(Mark::Expired));
    void().tell((0, 1), Told::Counts).breaks(&[Promise::Turns]);
    void().tell((0, 1), Told::Unknown).tell((0, 0), Told::Unknown).breaks(&[]);
}

#[test]
fn an_order_that_counts_after_a_lapse_or_an_opening_and_a_standby_that_fences() {
    Story::new()
        .lapse()
        .open(true)
        .write((0, 2), 1, None, Some(Mark::Other))
        .write((2, 1), 0, None, None)
        .breaks(&[]);
    Story::new().lapse().write((0, 2), 1, None, None).breaks(&[Promise::Fence]);
    Story::new().open(false).write((0, 2), 1, None, None).breaks(&[Promise::Fence]);
    Story::new().open(true).breaks(&[Promise::Fence]);
}
