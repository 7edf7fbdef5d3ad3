//! A subscriber's place in every publisher's stream.

mod bookmark;
mod copies;
mod links;
mod mark;
mod pieces;
mod recent;
mod runs;
mod saved;
#[cfg(test)]
mod stories;
mod turns;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use evencast_types::NodeId;
use rustc_hash::FxHashMap;

use crate::{Event, History, LastOrder, Order, Positions};
pub use bookmark::{MOST_BOOKMARK_BYTES, events_between_bookmarks};
use copies::Copies;
use links::Earlier;
use mark::{Mark, mark};
use recent::{MAX_UNCONFIRMED, Recent};
pub use saved::CursorError;

const MAX_JUMPS: usize = 16;

/// Follows a subscription's events, to know where to resume and which orders are repeats.
#[derive(Clone, Debug, Default)]
pub struct Cursor {
    /// Unknown in what 0.2.0 saved.
    pub(crate) venue: Option<String>,
    streams: FxHashMap<NodeId, Stream>,
    copies: Copies,
    has_stepped_back: bool,
}

#[derive(Clone, Debug, Default)]
struct Stream {
    next: u64,
    /// By this a node tells whether it has the same orders before `next`.
    last: Option<LastOrder>,
    earlier: Earlier,
    /// The node of this subscription has shown an order since it was told `last`, and so has the same chain.
    is_compared: bool,
    /// The orders below this number are on the tape. Unknown until a node has said so.
    confirmed: Option<u64>,
    recent: Recent,
    /// Orders below this number may have been shown, and the cursor has no record of them.
    unrecorded: u64,
    /// Orders that were shown and then abandoned. A retry would bring them again.
    abandoned: BTreeSet<Mark>,
    /// The numbers that the publisher's latest restarts passed over: from, and up to.
    jumps: VecDeque<(u64, u64)>,
    /// The roster that installed the last holder that was announced.
    holder: Option<u32>,
}

impl Cursor {
    /// For a subscriber that begins at `positions`, and has been shown no earlier order. To resume one that has, use
    /// [`load`](Self::load).
    pub fn unread_before(positions: Positions) -> Self {
        let stream = |(publisher, next)| (publisher, Stream { next, ..Stream::default() });
        Self { streams: positions.into_iter().map(stream).collect(), ..Self::default() }
    }

    /// What a node is asked for. They are not enough to resume from, so [`save`](Self::save) the whole cursor.
    pub fn positions(&self) -> Positions {
        self.streams.iter().map(|(&publisher, stream)| (publisher, stream.next)).collect()
    }

    /// Ties it to a venue. False if it is of another.
    pub fn enter(&mut self, venue: &str) -> bool {
        self.venue.get_or_insert_with(|| venue.into()) == venue
    }

    /// Frees what [`save_brief`](Self::save_brief) leaves out.
    pub fn forget_confirmed(&mut self) {
        for stream in self.streams.values_mut() {
            stream.recent = stream.recent.since(stream.confirmed.unwrap_or(0));
        }
    }

    /// How many copies of writers' orders it follows.
    pub fn open_copies(&self) -> u64 {
        let pieces = self
            .copies
            .unconfirmed
            .values()
            .chain(self.copies.superseded.values())
            .flat_map(pieces::Pieces::iter);
        pieces.map(|it| it.count()).fold(0, u64::saturating_add)
    }

    /// What a node checks the positions against, when it is one of `venue`.
    pub fn history(&self, venue: String) -> History {
        let last = self.streams.iter().filter_map(|(&publisher, stream)| Some((publisher, stream.last?)));
        History { venue, last: last.collect() }
    }

    /// The positions before which it cannot tell what it was shown, where that may yet be abandoned. Any other hole in
    /// its records is of orders that a filter left out.
    pub fn unknown(&self) -> Positions {
        let end = |it: &Stream| {
            it.unrecorded_end().filter(|_| it.next > it.confirmed.unwrap_or(0)).map(|end| end.min(it.next))
        };
        self.streams.iter().filter_map(|(&publisher, stream)| Some((publisher, end(stream)?))).collect()
    }

    /// Puts one publisher at `next`, past orders that were shown and that this cursor has not [admitted](Self::admit).
    /// It [cannot undo](Self::can_undo) those.
    pub fn move_to(&mut self, publisher: NodeId, next: u64) {
        let stream = self.stream(publisher);
        if next > stream.next {
            stream.unrecorded = next;
        }
        stream.confirmed.take_if(|_| stream.next != next);
        (stream.next, stream.last, stream.earlier) = (next, None, Earlier::default());
    }

    /// Puts one publisher at `next`, past orders that a filter left out, unless it is further already.
    pub fn skip_to(&mut self, publisher: NodeId, next: u64) {
        let stream = self.stream(publisher);
        stream.next = stream.next.max(next);
    }

    /// The number of the publisher's next order.
    pub fn position(&self, publisher: NodeId) -> Option<u64> {
        self.streams.get(&publisher).map(|it| it.next)
    }

    /// How far each publisher's orders are known to be on the tape.
    pub fn confirmed(&self) -> Positions {
        self.streams.iter().filter_map(|(&publisher, stream)| Some((publisher, stream.confirmed?))).collect()
    }

    /// Takes in a node's [`Final`](crate::Message::Final).
    pub fn confirm(&mut self, ends: &Positions) {
        for (&publisher, &end) in ends {
            let stream = self.stream(publisher);
            stream.confirmed = stream.confirmed.max(Some(end));
            stream.earlier.confirm(end);
            self.copies.confirm(publisher, end);
        }
    }

    /// The numbers of the publisher's orders that have been shown, and that the tape may have in another version.
    pub fn in_doubt(&self, publisher: NodeId) -> Option<Range<u64>> {
        let stream = self.streams.get(&publisher)?;
        Some(stream.confirmed?..stream.next)
    }

    /// Whether it has a record of every order of the publisher that was shown, from that number on. If not, it cannot
    /// tell which of them to undo at an abandonment, nor know their retries for repeats.
    pub fn can_undo(&self, publisher: NodeId, from: u64) -> bool {
        self.streams.get(&publisher).is_none_or(|it| it.unrecorded_end().is_none_or(|end| end <= from))
    }

    /// The events that take the place of a node's `Abandoned`, since a writer's orders may stand through other nodes.
    /// [`admit`](Self::admit) each in turn, and then the [`orphans`](Self::orphans).
    pub fn divide(&self, publisher: NodeId, from: u64, to: u64) -> Vec<Event> {
        self.copies.divide(publisher, from, to)
    }

    /// The withdrawals that are due, of superseded orders whose last copy has been abandoned too.
    pub fn orphans(&mut self) -> Vec<Event> {
        self.copies.orphans()
    }

    /// Moves past `event`, and marks it if it is an order that stands again. False if the cursor is already past it.
    pub fn admit(&mut self, event: &mut Event) -> bool {
        match *event {
            Event::Order(ref mut order) => {
                let is_news = self.stream(order.publisher).admit(order);
                if is_news && self.copies.note(order) {
                    order.repeat = true;
                }
                return is_news;
            }
            Event::Gap { publisher, to, .. } => {
                let stream = self.stream(publisher);
                (stream.next, stream.last, stream.confirmed) = (to, None, Some(to));
                stream.earlier = Earlier::default();
            }
            Event::Restart { publisher, next } => {
                self.stream(publisher).jump(next);
                self.confirm(&[(publisher, next)].into());
            }
            Event::Abandoned { publisher, from, to } => {
                let next = self.stream(publisher).next;
                self.has_stepped_back |=
                    self.copies.abandon(publisher, (from, to), next) && self.stream(publisher).abandon(from);
            }
            Event::Superseded { publisher, from, .. } => {
                self.copies.supersede(publisher, from);
                self.has_stepped_back |= self.stream(publisher).abandon(from);
            }
            Event::Health(health) => self.copies.is_node_level = health.caught_up && health.confirming,
            // A node that cannot see from the position that the subscriber was told tells it again.
            Event::KeyReplaced { publisher, roster, .. } => {
                let holder = &mut self.stream(publisher).holder;
                return std::mem::replace(holder, Some(roster).max(*holder)) < Some(roster);
            }
            _ => {}
        }
        true
    }

    /// True, once, if the last event calls for a new subscription from [`positions`](Self::positions).
    ///
    /// A publisher that loses two disks in a row can build on orders that its first restart passed
    /// over. A subscriber that followed that restart has yet to see them, and only it knows so. See also
    /// [`widen`](Self::widen).
    pub fn must_resubscribe(&mut self) -> bool {
        std::mem::take(&mut self.has_stepped_back)
    }

    fn stream(&mut self, publisher: NodeId) -> &mut Stream {
        self.streams.entry(publisher).or_default()
    }
}

impl Stream {
    /// The end of the orders that it has no record of, while those may yet be abandoned.
    fn unrecorded_end(&self) -> Option<u64> {
        Some(self.unrecorded).filter(|&it| it > self.confirmed.unwrap_or(0))
    }

    fn admit(&mut self, order: &mut Order) -> bool {
        if order.sequence < self.next {
            return false;
        }
        self.next = order.sequence.saturating_add(1);
        let last = order.batch.map(|batch| LastOrder { sequence: order.sequence, batch });
        if let Some(before) = std::mem::replace(&mut self.last, last)
            && Some(before.batch) != order.batch
            && self.confirmed.is_some_and(|end| end <= before.sequence)
        {
            self.earlier.push(before);
        }
        self.is_compared = true;
        let mark = mark(order);
        // A repeat is remembered too, since it can be abandoned in its turn.
        self.recent.push(order, mark);
        order.repeat = self.abandoned.remove(&mark);
        true
    }

    fn jump(&mut self, to: u64) {
        if self.jumps.len() >= MAX_JUMPS {
            self.jumps.pop_front();
        }
        self.jumps.push_back((self.next, to));
        self.next = to;
    }

    /// True if it undoes a jump, even one from before the subscriber began.
    fn abandon(&mut self, from: u64) -> bool {
        let leaves_its_epoch = self.next.saturating_sub(from) > MAX_UNCONFIRMED as u64;
        self.next = from;
        let jumps = self.jumps.len();
        while let Some((start, _)) = self.jumps.pop_back_if(|&mut (_, end)| from < end) {
            self.next = self.next.min(start);
        }
        self.unrecorded = self.unrecorded.min(self.next);
        if self.last.is_some_and(|last| last.sequence >= self.next) {
            self.last = self.earlier.go_back(self.next);
        }
        self.confirmed = self.confirmed.map(|end| end.min(self.next));
        let tail = self.recent.split_off(from);
        if self.abandoned.len() + tail.len() > 2 * MAX_UNCONFIRMED {
            self.abandoned.clear();
        }
        self.abandoned.extend(tail);
        leaves_its_epoch || self.jumps.len() < jumps
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use evencast_types::{Act, Arrival, OrderId, WallTime, WriterTag};

    use super::*;

    const PUBLISHER: NodeId = NodeId(7);

    fn order(sequence: u64, id: u128, arrived_s: u64) -> Event {
        let arrived = WallTime::ZERO + Duration::from_secs(arrived_s);
        Event::Order(Order {
            publisher: PUBLISHER,
            sequence,
            id: OrderId(id),
            instant: arrived,
            arrived,
            arrival: Arrival::OnTime,
            batch: Some(crate::BatchHash(id)),
            repeat: false,
            expired: false,
            firm: None,
            other_firms: Vec::new(),
            conditions: Default::default(),
            bytes: "x".into(),
        })
    }

    impl Cursor {
        /// False for what is dropped, or is shown as a repeat.
        fn is_new(&mut self, event: &Event) -> bool {
            let mut event = event.clone();
            self.admit(&mut event) && !matches!(event, Event::Order(Order { repeat: true, .. }))
        }
    }

    fn restart(cursor: &mut Cursor, abandoned: std::ops::Range<u64>, next: u64) {
        cursor.is_new(&Event::Abandoned { publisher: PUBLISHER, from: abandoned.start, to: abandoned.end });
        cursor.is_new(&Event::Restart { publisher: PUBLISHER, next });
    }

    #[test]
    fn a_retry_of_an_abandoned_order_is_marked_however_often_the_disk_is_lost() {
        let mut cursor = Cursor::default();
        assert!((10..14).all(|sequence| cursor.is_new(&order(sequence, sequence.into(), 0))));
        restart(&mut cursor, 12..14, 1_000);
        assert!(!cursor.is_new(&order(1_000, 12, 600)));
        assert!(cursor.is_new(&order(1_001, 99, 600)));
        restart(&mut cursor, 12..1_002, 2_000);
        let shown =
            [12, 13, 99, 100].into_iter().zip(2_000..).map(|(id, at)| cursor.is_new(&order(at, id, 900)));
        assert_eq!(shown.collect::<Vec<_>>(), [false, false, false, true]);
        assert_eq!(cursor.positions(), [(PUBLISHER, 2_004)].into());
    }

    #[test]
    fn a_retry_is_marked_after_a_minute_of_orders_that_were_never_confirmed() {
        let mut cursor = Cursor::default();
        assert!((0..240_000).all(|sequence| cursor.is_new(&order(
            sequence,
            sequence.into(),
            sequence / 4_000
        ))));
        restart(&mut cursor, 0..240_000, 5_000_000);
        assert!(!cursor.is_new(&order(5_000_000, 0, 80)));
    }

    #[test]
    fn a_retry_is_marked_though_the_clock_stepped() {
        let mut cursor = Cursor::default();
        assert!((0..400).all(|sequence| cursor.is_new(&order(
            sequence,
            sequence.into(),
            sequence / 200 * 3_600
        ))));
        restart(&mut cursor, 0..400, 5_000);
        assert!(!cursor.is_new(&order(5_000, 0, 3_600)));
    }

    #[test]
    fn a_new_order_under_an_abandoned_id_is_shown() {
        let mut cursor = Cursor::default();
        cursor.is_new(&order(10, 1, 0));
        restart(&mut cursor, 10..11, 5_000);
        let Event::Order(old) = order(5_000, 1, 600) else { unreachable!() };
        assert!(cursor.is_new(&Event::Order(Order { bytes: "other".into(), ..old })));
    }

    /// The Python package's tests tell the same story.
    #[test]
    fn a_writers_turn_is_a_repeat_only_if_its_own_firm_has_shown_its_bytes() {
        let (mut cursor, renewal) = (Cursor::default(), crate::publisher::RENEWAL.0);
        // The publisher, its firm, the turn, the id and the bytes, and whether that is new.
        let story = [
            (3, 3, 1, 1, "forged", true),
            (2, 1, 4, 4, "d", true),
            (2, 1, 5, 5, "", true),
            (1, 1, 1, 1, "a", true),
            (1, 1, 2, renewal, "", true),
            (1, 1, 3, 3, "c", true),
            (1, 1, 4, 4, "d", false),
            (1, 1, 5, 5, "e", true),
            (1, 1, 5, 5, "e", false),
        ];
        for ((publisher, firm, turn, id, text, is_new), sequence) in story.into_iter().zip(0..) {
            let Event::Order(mut order) = order(sequence, id, 0) else { unreachable!() };
            (order.publisher, order.firm, order.bytes) = (NodeId(publisher), Some(NodeId(firm)), text.into());
            let act = Act::Write { number: 9, turn };
            order.conditions.writer = Some(WriterTag { name: "m".parse().unwrap(), act });
            assert_eq!(cursor.is_new(&Event::Order(order)), is_new, "{sequence}");
            cursor = Cursor::load(&cursor.save_brief()).unwrap();
        }
        assert!(cursor.save().contains(r#""writers":{"1":[{"name":"m","number":9,"turns":[[1,5]],"#));
        let writers = &cursor.save().parse::<serde_json::Value>().unwrap()["writers"];
        assert_eq!(["1", "3"].map(|firm| writers[firm].as_array().unwrap().len()), [1, 1]);
    }

    #[test]
    fn a_retry_is_marked_though_a_filter_left_out_most_orders() {
        let mut cursor = Cursor::default();
        assert!((0..3000).step_by(3).all(|it| cursor.is_new(&order(it, u128::from(it) + 1, it / 1000))));
        restart(&mut cursor, 3..2998, 500_000);
        assert_eq!([4, 1].map(|id| cursor.is_new(&order(500_004 - id, id.into(), 9))), [false, true]);
    }

    /// The Python package's tests tell the same story.
    #[test]
    fn orders_that_a_filter_left_out_are_not_unknown() {
        let mut cursor = Cursor::default();
        cursor.confirm(&[(PUBLISHER, 5)].into());
        assert!(cursor.is_new(&order(9, 1, 0)));
        let mut cursor = Cursor::load(&cursor.save_brief()).unwrap();
        assert!(cursor.unknown().is_empty() && cursor.can_undo(PUBLISHER, 5));
        cursor.move_to(PUBLISHER, 12);
        assert_eq!(cursor.unknown(), [(PUBLISHER, 12)].into());
    }

    #[test]
    fn nor_are_those_before_a_subscriber_began() {
        let mut cursor = Cursor::unread_before([(PUBLISHER, 9)].into());
        cursor.enter("venue");
        assert!(Cursor::load(&cursor.save()).unwrap().unknown().is_empty());
    }

    /// Orders 10 to 15, two to a batch, of which the first two are confirmed.
    fn resumed_with_three_batches() -> Cursor {
        let mut cursor = Cursor::unread_before([(PUBLISHER, 10)].into());
        cursor.confirm(&[(PUBLISHER, 10)].into());
        for sequence in 10..16 {
            let Event::Order(order) = order(sequence, sequence.into(), 0) else { unreachable!() };
            let batch = Some(crate::BatchHash(u128::from(sequence / 2)));
            assert!(cursor.is_new(&Event::Order(Order { batch, ..order })));
        }
        cursor.confirm(&[(PUBLISHER, 12)].into());
        assert!(cursor.save_brief().contains(r#""earlier":"AAAAAAAAAA0AAAAAAAAAAAAAAAAAAAAG""#));
        Cursor::load(&cursor.save_brief()).unwrap()
    }

    /// 207.3. The Python package's tests tell the same story.
    #[test]
    fn a_node_is_made_to_compare_the_orders_that_its_abandonment_leaves() {
        // Where the node's abandonment begins and where the cursor's, and the order that is then compared.
        for (from, start, last) in [(14, 14, Some(13)), (15, 14, Some(13)), (12, 12, None)] {
            let mut cursor = resumed_with_three_batches();
            assert_eq!(
                (cursor.widen(PUBLISHER, from), cursor.must_resubscribe()),
                ((start, None), from > 12)
            );
            cursor.admit(&mut Event::Abandoned { publisher: PUBLISHER, from: start, to: 16 });
            assert_eq!(cursor.history("venue".into()).last.get(&PUBLISHER).map(|it| it.sequence), last);
        }
        let mut cursor = resumed_with_three_batches();
        cursor.is_new(&order(16, 16, 0));
        assert_eq!((cursor.widen(PUBLISHER, 15), cursor.must_resubscribe()), ((15, None), false));
    }

    /// The same. Release 0.5.0 saved no hashes of earlier batches.
    #[test]
    fn orders_that_no_hash_covers_get_a_gap_and_are_not_abandoned() {
        let (saved, publisher) = (resumed_with_three_batches().save(), PUBLISHER);
        let mut cursor = Cursor::load(&saved.replace("AAAAAAAAAA0AAAAAAAAAAAAAAAAAAAAG", "")).unwrap();
        assert_eq!(cursor.widen(publisher, 14), (14, Some(Event::Gap { publisher, from: 12, to: 14 })));
    }

    /// The same.
    #[test]
    fn a_gap_takes_the_unconfirmed_orders_before_it_along() {
        let (mut cursor, publisher) = (resumed_with_three_batches(), PUBLISHER);
        assert_eq!(cursor.widen_gap(publisher, 16, 90), Event::Gap { publisher, from: 12, to: 90 });
        cursor.confirm(&[(publisher, 16)].into());
        assert_eq!(cursor.widen_gap(publisher, 16, 90), Event::Gap { publisher, from: 16, to: 90 });
    }

    #[test]
    fn an_order_behind_the_cursor_is_dropped() {
        let mut cursor = Cursor::unread_before(Positions::from([(PUBLISHER, 5)]));
        assert!(!cursor.is_new(&order(4, 1, 0)));
        assert!(cursor.is_new(&order(5, 2, 0)));
    }

    #[test]
    fn a_new_holder_is_announced_once_even_across_a_brief_save() {
        let replaced = |roster| Event::KeyReplaced { publisher: PUBLISHER, next: 9, roster };
        let mut cursor = Cursor::default();
        assert!(cursor.is_new(&replaced(3)));
        let saved = cursor.save_brief();
        assert!(saved.contains(r#""holder":3"#));
        let mut cursor = Cursor::load(&saved).unwrap();
        assert_eq!([2, 3, 4, 4].map(|roster| cursor.is_new(&replaced(roster))), [false, false, true, false]);
    }

    #[test]
    fn memory_follows_the_publishers_rate() {
        let mut cursor = Cursor::default();
        for sequence in 0..100_000 {
            cursor.is_new(&order(sequence, sequence.into(), sequence / 100));
        }
        assert_eq!(cursor.streams[&PUBLISHER].recent.len(), 10_000);
    }

    #[test]
    fn memory_is_bounded_though_the_publishers_clock_stands_still() {
        let mut cursor = Cursor::default();
        for sequence in 0..600_000 {
            cursor.is_new(&order(sequence, sequence.into(), 0));
        }
        assert!((MAX_UNCONFIRMED..330_000).contains(&cursor.streams[&PUBLISHER].recent.len()));
    }

    /// The Python package's tests tell the same story, and expect the same file.
    #[test]
    fn a_saved_cursor_has_the_shared_format() {
        let mut cursor = Cursor::unread_before(Positions::from([(PUBLISHER, 10)]));
        assert!((10..14).all(|sequence| cursor.is_new(&order(sequence, sequence.into(), sequence / 4))));
        restart(&mut cursor, 13..14, 5_000);
        cursor.is_new(&order(5_000, 99, 9));
        let sample = include_str!("../../fixtures/cursor.json").trim_end();
        assert_eq!(cursor.save(), sample);
        assert_eq!(Cursor::load(sample).unwrap().save(), sample);
    }

    #[test]
    fn a_brief_cursor_steps_back_and_knows_what_was_abandoned() {
        let mut cursor = Cursor::default();
        cursor.is_new(&order(100, 1, 0));
        restart(&mut cursor, 100..101, 5_000);
        let mut cursor = Cursor::load(&cursor.save_brief()).unwrap();
        cursor.is_new(&Event::Abandoned { publisher: PUBLISHER, from: 102, to: 5_000 });
        assert!(cursor.must_resubscribe());
        assert_eq!([order(100, 1, 0), order(101, 2, 0)].map(|it| cursor.is_new(&it)), [false, true]);
    }

    /// The Python package's tests tell the same story.
    #[test]
    fn a_brief_cursor_keeps_just_the_orders_that_can_come_again() {
        let mut cursor = Cursor::default();
        assert!((0..10_000).all(|it| cursor.is_new(&order(it, it.into(), it / 1000))));
        cursor.confirm(&[(PUBLISHER, 9_998)].into());
        let saved = cursor.save_brief();
        assert!(saved.len() < 400, "{saved}");
        let mut cursor = Cursor::load(&saved).unwrap();
        restart(&mut cursor, 9_998..10_000, 500_000);
        let retries = [9_999, 9_998, 77_777].into_iter().zip(500_000..);
        assert!(retries.map(|(id, at)| cursor.is_new(&order(at, id, 20))).eq([false, false, true]));
    }

    #[test]
    fn a_cursor_saved_by_the_last_release_opens_whole() {
        let saved = include_str!("../../../../tests/fixtures/release-0.1.0/cursor.json").trim_end();
        assert_eq!(Cursor::load(saved).unwrap().save(), saved);
    }

    #[test]
    fn a_cursor_cannot_undo_the_orders_that_it_has_no_record_of_however_often_it_is_saved() {
        for line in include_str!("../../fixtures/unrecorded.txt").lines().filter(|it| !it.starts_with('#')) {
            let (expected, saved) = line.split_once(' ').unwrap();
            let mut cursor = Cursor::load(saved).unwrap();
            assert!(cursor.is_new(&order(10, 10, 0)));
            cursor.confirm(&[(PUBLISHER, 9)].into());
            let cursor = Cursor::load(&cursor.save_brief()).unwrap();
            assert_eq!(
                [9, 10].map(|from| cursor.can_undo(PUBLISHER, from)),
                [expected == "undoes", true],
                "{line}"
            );
        }
    }

    #[test]
    fn a_damaged_or_newer_cursor_is_refused() {
        let sample = include_str!("../../fixtures/cursor.json");
        assert!(matches!(Cursor::load(r#"{"version":2,"cursor":[]}"#), Err(CursorError::Version)));
        for damaged in [&sample[..90], &sample.replace("AAAAAAAA", "AAAA"), r#"{"version":1}"#] {
            assert!(matches!(Cursor::load(damaged), Err(CursorError::Json(_))), "{damaged}");
        }
    }
}
