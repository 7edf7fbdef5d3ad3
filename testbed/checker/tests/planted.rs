//! Each test spoils a good record in one way, and names exactly the promises that this must break.

use evencast_checker::record::{self, Digest, Fact, Note, Sight, Step, Taped, TapedOrder, Ticket, TimedFact};
use evencast_checker::{Promise, judge};
use evencast_client::Health;
use evencast_types::{NodeId, OrderId, Refusal, WallTime};

const PUBLISHER: NodeId = NodeId(0);
/// Subscriber n reads at node n.
const ALL: [u32; 3] = [0, 1, 2];

fn ticket(id: u128) -> Ticket {
    Ticket::new(PUBLISHER, OrderId(id), &id.to_le_bytes())
}

fn order(ticket: Ticket, sequence: u64) -> Sight {
    Sight::Order { ticket, sequence, instant: WallTime::ZERO, repeat: false }
}

fn repeat(ticket: Ticket, sequence: u64) -> Sight {
    Sight::Order { ticket, sequence, instant: WallTime::ZERO, repeat: true }
}

struct Story(Vec<TimedFact>);

impl Story {
    /// Orders 1 and 2 have been confirmed as 101 and 102, and everyone has them.
    fn new() -> Self {
        let mut story = Self(Vec::new());
        for number in ALL {
            story.see(&[number], Sight::Subscribed { node: NodeId(number as u16), cursor: [].into() });
        }
        story.see(&ALL, Sight::Restart { publisher: PUBLISHER, next: 101 });
        story.publish(1, 101).publish(2, 102);
        story
    }

    fn add(&mut self, after_ms: u64, fact: Fact) -> &mut Self {
        self.0.push(TimedFact { at_us: self.0.last().map_or(0, |last| last.at_us) + after_ms * 1000, fact });
        self
    }

    fn trade(&mut self, ticket: Ticket, steps: &[Step]) -> &mut Self {
        steps.iter().fold(self, |story, &step| story.add(1, Fact::Trader(ticket, step)))
    }

    fn see(&mut self, subscribers: &[u32], sight: Sight) -> &mut Self {
        subscribers.iter().fold(self, |story, &number| story.add(1, Fact::Subscriber(number, sight.clone())))
    }

    fn note(&mut self, note: Note) -> &mut Self {
        self.add(1, Fact::Note(note))
    }

    fn confirm(&mut self, id: u128, sequence: u64) -> &mut Self {
        self.trade(ticket(id), &[Step::Submitted, Step::Accepted(sequence), Step::Confirmed(sequence)])
    }

    fn publish(&mut self, id: u128, sequence: u64) -> &mut Self {
        self.confirm(id, sequence).see(&ALL, order(ticket(id), sequence))
    }

    /// Order 3 reaches subscriber 1 alone, as 103.
    fn strand(&mut self) -> &mut Self {
        self.trade(ticket(3), &[Step::Submitted, Step::Accepted(103)]).see(&[1], order(ticket(3), 103))
    }

    /// The publisher passes over 103, and goes on from 500.
    fn abandon(&mut self, proof_to: &[u32]) -> &mut Self {
        self.see(proof_to, Sight::Fork { publisher: PUBLISHER, equivocated: false })
            .see(&[1], Sight::Abandoned { publisher: PUBLISHER, from: 103, to: 104 })
            .see(&ALL, Sight::Restart { publisher: PUBLISHER, next: 500 })
    }

    fn lose_disk(&mut self) -> &mut Self {
        self.note(Note::DiskLost(PUBLISHER))
    }

    #[track_caller]
    fn breaks(&self, promises: &[Promise]) {
        let verdict = judge(&self.0);
        assert_eq!(verdict.broken.keys().copied().collect::<Vec<_>>(), promises, "{verdict}");
    }
}

#[test]
fn a_good_record_is_clean() {
    Story::new().confirm(1, 101).breaks(&[]);
    let mut story = Story::new();
    story.strand().lose_disk().abandon(&ALL).confirm(3, 500);
    story.see(&[0, 2], order(ticket(3), 500)).see(&[1], repeat(ticket(3), 500)).publish(4, 501).breaks(&[]);
}

#[test]
fn a_confirmed_retry_that_stays_abandoned() {
    let mut story = Story::new();
    story.strand().lose_disk().abandon(&ALL).confirm(3, 500);
    story.see(&[0, 2], order(ticket(3), 500)).breaks(&[Promise::Confirmed]);
    Story::new().confirm(3, 103).see(&ALL, repeat(ticket(3), 103)).breaks(&[Promise::Once]);
}

#[test]
fn a_lost_confirmed_order() {
    Story::new().confirm(3, 103).breaks(&[Promise::Confirmed]);
    Story::new()
        .confirm(3, 103)
        .lose_disk()
        .see(&[0, 1], order(ticket(3), 103))
        .breaks(&[Promise::Confirmed]);
}

#[test]
fn a_confirmed_order_that_is_withdrawn() {
    Story::new().publish(3, 103).lose_disk().abandon(&ALL).breaks(&[Promise::Confirmed]);
}

#[test]
fn an_accepted_order_lost_with_the_disk_intact() {
    let accepted = [Step::Submitted, Step::Accepted(103), Step::Unknown];
    Story::new().trade(ticket(3), &accepted).breaks(&[Promise::Accepted]);
    Story::new().lose_disk().trade(ticket(3), &accepted).breaks(&[Promise::Accepted]);
    Story::new().trade(ticket(3), &accepted).lose_disk().breaks(&[]);
    Story::new().strand().abandon(&ALL).breaks(&[Promise::Accepted, Promise::Innocence]);
}

#[test]
fn an_accepted_order_renumbered_with_the_disk_intact() {
    let mut story = Story::new();
    story.trade(ticket(3), &[Step::Submitted, Step::Accepted(103)]);
    story.see(&ALL, Sight::Restart { publisher: PUBLISHER, next: 500 });
    story.publish(3, 500).breaks(&[Promise::Accepted]);
}

#[test]
fn a_refused_order_that_is_published() {
    for denial in [Step::Refused(Refusal::Overloaded), Step::NotSent] {
        let mut story = Story::new();
        story.trade(ticket(3), &[Step::Submitted, denial]).breaks(&[]);
        story.see(&ALL, order(ticket(3), 103)).breaks(&[Promise::Refused]);
    }
}

#[test]
fn a_doubled_order() {
    Story::new().see(&ALL, order(ticket(2), 103)).breaks(&[Promise::Once]);
    Story::new().see(&[1], order(ticket(2), 102)).breaks(&[Promise::Once, Promise::InSequence]);
    Story::new().strand().lose_disk().abandon(&ALL).publish(3, 500).breaks(&[Promise::Once]);
}

#[test]
fn an_altered_or_invented_order() {
    let mut story = Story::new();
    story.trade(ticket(3), &[Step::Submitted]);
    story.see(&ALL, order(Ticket::new(PUBLISHER, OrderId(3), b"other"), 103)).breaks(&[Promise::Unaltered]);
    Story::new().see(&ALL, order(ticket(9), 103)).breaks(&[Promise::Unaltered]);
}

#[test]
fn an_instant_that_differs_between_nodes() {
    let moved =
        Sight::Order { ticket: ticket(3), sequence: 103, instant: WallTime::from_nanos(1), repeat: false };
    Story::new()
        .confirm(3, 103)
        .see(&[0, 1], order(ticket(3), 103))
        .see(&[2], moved)
        .breaks(&[Promise::Unaltered]);
}

#[test]
fn orders_out_of_sequence() {
    Story::new()
        .confirm(3, 103)
        .publish(4, 104)
        .see(&ALL, order(ticket(3), 103))
        .breaks(&[Promise::InSequence]);
    Story::new().publish(3, 104).breaks(&[Promise::InSequence]);
    Story::new().see(&[1], Sight::Restart { publisher: PUBLISHER, next: 50 }).breaks(&[Promise::InSequence]);
}

#[test]
fn a_reused_number() {
    let mut story = Story::new();
    story.trade(ticket(3), &[Step::Submitted, Step::Accepted(103)]).lose_disk();
    story.publish(4, 103).breaks(&[Promise::Numbers]);
}

#[test]
fn a_retry_with_the_wrong_answer() {
    Story::new().confirm(2, 103).breaks(&[Promise::Retry]);
    let reused = [Step::Submitted, Step::Refused(Refusal::IdReused)];
    Story::new().trade(ticket(2), &reused).breaks(&[Promise::Retry]);
    Story::new().note(Note::Settled).trade(Ticket::new(PUBLISHER, OrderId(2), b"other"), &reused).breaks(&[]);
}

#[test]
fn an_unconfirmed_order_that_only_some_keep() {
    Story::new().strand().lose_disk().breaks(&[Promise::Agreement]);
}

#[test]
fn a_fork_that_not_all_hear_of() {
    Story::new().strand().lose_disk().abandon(&[0, 1]).breaks(&[Promise::Proof]);
}

#[test]
fn a_gap_within_retention() {
    for (after_ms, promises) in [(90_000, &[][..]), (89_000, &[Promise::Retention])] {
        let gap = Fact::Subscriber(2, Sight::Gap { publisher: PUBLISHER, from: 103, to: 104 });
        let mut story = Story::new();
        story
            .confirm(3, 103)
            .see(&[0, 1], order(ticket(3), 103))
            .add(after_ms, gap)
            .breaks(&[Promise::Retention]);
        story.note(Note::ShortRetention).breaks(promises);
    }
}

#[test]
fn a_gap_over_a_young_order_that_its_publisher_still_holds() {
    let gap = Sight::Gap { publisher: PUBLISHER, from: 103, to: 104 };
    let mut story = Story::new();
    story.note(Note::ShortRetention).strand().see(&[0, 2], gap.clone()).breaks(&[Promise::Retention]);
    story.lose_disk().breaks(&[Promise::Retention]);
    Story::new().note(Note::ShortRetention).strand().lose_disk().see(&[0, 2], gap).breaks(&[]);
}

#[test]
fn a_second_withdrawal_needs_its_own_proof() {
    let mut story = Story::new();
    story.lose_disk().see(&ALL, Sight::Fork { publisher: PUBLISHER, equivocated: false });
    story.strand().lose_disk().abandon(&[]).breaks(&[Promise::Proof]);
}

#[test]
fn a_later_reconnection_excuses_no_missing_proof() {
    let mut story = Story::new();
    story.strand().lose_disk().abandon(&[]).see(&[1], Sight::Disconnected).breaks(&[Promise::Proof]);
    Story::new().strand().lose_disk().see(&[1], Sight::Disconnected).abandon(&[]).breaks(&[]);
}

#[test]
fn a_silent_jump_before_an_abandonment() {
    let mut story = Story::new();
    story.trade(ticket(3), &[Step::Submitted]).see(&[1], order(ticket(3), 104));
    story.lose_disk().abandon(&ALL).breaks(&[Promise::InSequence]);
}

#[test]
fn a_publisher_must_recover_until_it_is_removed() {
    let mut story = Story::new();
    story.note(Note::Settled).trade(ticket(3), &[Step::Submitted, Step::Refused(Refusal::CatchingUp)]);
    story.note(Note::Removed(PUBLISHER)).breaks(&[Promise::Recovery]);
}

#[test]
fn an_abandoned_order_that_is_younger_than_the_lost_disk() {
    let mut story = Story::new();
    story.lose_disk().trade(ticket(3), &[Step::Submitted]).see(&[1], order(ticket(3), 103));
    story.abandon(&ALL).breaks(&[Promise::Accepted]);
}

#[test]
fn a_silent_jump_after_an_abandonment() {
    let mut story = Story::new();
    story.strand().lose_disk().see(&ALL, Sight::Fork { publisher: PUBLISHER, equivocated: false });
    story.see(&[1], Sight::Abandoned { publisher: PUBLISHER, from: 103, to: 104 });
    story.see(&[0, 2], Sight::Restart { publisher: PUBLISHER, next: 500 });
    story.publish(4, 500).breaks(&[Promise::InSequence]);
}

#[test]
fn an_honest_node_that_is_barred() {
    let proof = Sight::Fork { publisher: PUBLISHER, equivocated: true };
    Story::new().lose_disk().see(&[1], proof).breaks(&[Promise::Innocence]);
    Story::new()
        .trade(ticket(3), &[Step::Submitted, Step::Refused(Refusal::Barred)])
        .breaks(&[Promise::Innocence]);
}

#[test]
fn a_late_or_missing_warning() {
    let warning = Fact::Subscriber(0, Sight::Health(Health { cut_off: true, ..Health::GOOD }));
    Story::new().note(Note::Isolated(PUBLISHER)).add(1000, warning.clone()).breaks(&[]);
    Story::new().note(Note::Isolated(PUBLISHER)).add(1001, warning).breaks(&[Promise::CutOff]);
    Story::new().note(Note::Isolated(PUBLISHER)).breaks(&[Promise::CutOff]);
}

#[test]
fn slow_catching_up() {
    for (after_ms, promises) in [(10_000, &[][..]), (10_001, &[Promise::CatchUp])] {
        let mut story = Story::new();
        story.confirm(3, 103).see(&[0, 1], order(ticket(3), 103)).note(Note::Returned(NodeId(2)));
        story.add(after_ms, Fact::Subscriber(2, order(ticket(3), 103))).breaks(promises);
    }
}

#[test]
fn a_node_that_never_recovers() {
    let refused = [Step::Submitted, Step::Refused(Refusal::CatchingUp)];
    Story::new().note(Note::Settled).trade(ticket(3), &refused).breaks(&[Promise::Recovery]);
}

#[test]
fn an_early_order_after_a_change_of_route() {
    let early = |id, by_us| Sight::Early { ticket: ticket(id), by_us };
    for (id, by_us, promises) in [(3, 5_000, &[][..]), (3, 5_001, &[Promise::NeverEarly]), (2, 20_000, &[])] {
        Story::new()
            .note(Note::Rerouted(PUBLISHER))
            .publish(3, 103)
            .see(&[1], early(id, by_us))
            .breaks(promises);
    }
}

#[test]
fn a_surveying_node_that_takes_orders() {
    let fair = Fact::Subscriber(0, Sight::Health(Health::GOOD));
    for (told_ms, promises) in [(400, &[][..]), (600, &[Promise::Surveying])] {
        let mut story = Story::new();
        story.note(Note::Rerouted(PUBLISHER)).see(&[0], Sight::Health(Health::STARTING));
        story.publish(3, 103).add(told_ms, fair.clone()).breaks(promises);
    }
    Story::new()
        .see(&[0], Sight::Health(Health { refusal: None, ..Health::STARTING }))
        .breaks(&[Promise::Surveying]);
}

#[test]
fn a_saved_record_reads_back_and_a_bad_line_is_named() {
    let (file, story) = (tempfile::NamedTempFile::new().unwrap(), Story::new());
    record::write(file.path(), &story.0).unwrap();
    assert_eq!(record::read(file.path()).unwrap(), story.0);
    for (text, cause) in [
        ("", "line 1: the file is empty"),
        ("{\"evencast_record\":1}\n\n{\"at_us\":1}", "line 3: missing field"),
    ] {
        std::fs::write(file.path(), text).unwrap();
        let error = format!("{:#}", record::read(file.path()).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_change_of_key_excuses_only_what_happens_meanwhile() {
    for (later_ms, broken) in [(1_000, &[][..]), (20_000, &[Promise::Proof, Promise::Innocence])] {
        let mut story = Story::new();
        story.note(Note::KeyChanged(PUBLISHER)).add(later_ms, Fact::Note(Note::ShortRetention));
        story.trade(ticket(9), &[Step::Submitted, Step::Refused(Refusal::Barred)]);
        story.strand().lose_disk().abandon(&[]).breaks(broken);
    }
}

#[test]
fn a_subscriber_whose_node_is_removed_is_owed_everything() {
    let mut story = Story::new();
    story.confirm(3, 103).see(&[0, 1], order(ticket(3), 103));
    story.note(Note::Removed(NodeId(2))).breaks(&[Promise::Confirmed]);
    story.see(&[2], Sight::Subscribed { node: NodeId(1), cursor: [].into() });
    story.see(&[2], order(ticket(3), 103)).breaks(&[]);
}

#[test]
fn a_stall_at_a_node_that_is_removed_later() {
    let mut story = Story::new();
    story.confirm(3, 103).see(&[0, 1], order(ticket(3), 103));
    story.add(46_000, Fact::Note(Note::Removed(NodeId(2))));
    story.see(&[2], Sight::Subscribed { node: NodeId(1), cursor: [].into() });
    story.see(&[2], order(ticket(3), 103)).breaks(&[Promise::Confirmed]);
}

#[test]
fn a_new_holder_that_is_not_announced_or_not_new() {
    let told = || Sight::KeyReplaced { publisher: PUBLISHER, roster: None };
    for (subscribers, broken) in [(&ALL[..], &[][..]), (&[0, 1], &[Promise::NewHolder])] {
        let mut story = Story::new();
        story.note(Note::KeyReplaced(PUBLISHER)).add(3_000, Fact::Note(Note::Settled));
        story.see(subscribers, told()).publish(3, 103).breaks(broken);
    }
    Story::new().see(&ALL, told()).breaks(&[Promise::NewHolder]);
}

#[test]
fn a_new_holder_that_is_announced_twice_or_early_or_as_an_earlier_one() {
    let told = |roster| Sight::KeyReplaced { publisher: PUBLISHER, roster: Some(roster) };
    let replace = |story: &mut Story, roster| {
        story.note(Note::KeyReplaced(PUBLISHER)).note(Note::ReplacedBy(PUBLISHER, roster));
        story.add(3_000, Fact::Note(Note::ShortRetention));
    };
    let mut story = Story::new();
    replace(&mut story, 4);
    story.see(&ALL, told(4)).publish(3, 103).breaks(&[]);
    story.see(&[1], told(4)).breaks(&[Promise::NewHolder]);

    let mut story = Story::new();
    replace(story.confirm(3, 103), 4);
    story.see(&[1], told(4)).see(&ALL, order(ticket(3), 103)).breaks(&[Promise::NewHolder]);

    let mut story = Story::new();
    [4, 6].into_iter().for_each(|roster| replace(&mut story, roster));
    story.see(&ALL, told(4)).publish(3, 103).breaks(&[Promise::NewHolder]);
}

#[test]
fn a_lost_disk_excuses_only_orders_that_may_not_have_left() {
    let accepted = [Step::Submitted, Step::Accepted(103), Step::Unknown];
    for (later_ms, broken) in [(44_000, &[][..]), (46_000, &[Promise::Accepted])] {
        Story::new()
            .trade(ticket(3), &accepted)
            .add(later_ms, Fact::Note(Note::DiskLost(PUBLISHER)))
            .breaks(broken);
    }
    let mut story = Story::new();
    story.trade(ticket(3), &accepted).see(&ALL, Sight::Restart { publisher: PUBLISHER, next: 500 });
    story.publish(4, 500).lose_disk().breaks(&[Promise::Accepted]);
}

#[test]
fn a_leavers_last_order_reaches_all_or_is_abandoned() {
    let mut story = Story::new();
    story.strand().note(Note::Removed(PUBLISHER)).breaks(&[Promise::Agreement]);
    story.see(&[1], Sight::Abandoned { publisher: PUBLISHER, from: 103, to: 104 }).breaks(&[]);
}

#[test]
fn an_abandoned_order_is_never_confirmed_however_many_disks_are_lost() {
    let mut story = Story::new();
    story.strand().lose_disk().see(&ALL, Sight::Fork { publisher: PUBLISHER, equivocated: false });
    story.see(&[1], Sight::Abandoned { publisher: PUBLISHER, from: 103, to: 104 }).lose_disk();
    story.confirm(3, 103).see(&[0, 2], order(ticket(3), 103));
    story.see(&[1], repeat(ticket(3), 103)).breaks(&[Promise::Confirmed]);
}

#[test]
fn a_gap_that_does_not_begin_at_the_cursor() {
    for (from, to, broken) in
        [(103, 200, &[][..]), (104, 200, &[Promise::InSequence]), (50, 101, &[Promise::InSequence])]
    {
        let gap = Sight::Gap { publisher: PUBLISHER, from, to };
        Story::new().note(Note::ShortRetention).see(&[2], gap).breaks(broken);
    }
}

#[test]
fn a_warning_that_outlasts_its_fault() {
    let mut story = Story::new();
    story.see(&[1], Sight::Health(Health { caught_up: false, ..Health::GOOD })).note(Note::Settled);
    story.breaks(&[Promise::Recovery]);
    story.see(&[1], Sight::Health(Health::GOOD)).breaks(&[]);
}

fn block(number: u64, orders: &[(u128, u64, u64)]) -> Taped {
    let order = |&(id, sequence, time_ns)| {
        let time = WallTime::from_nanos(time_ns);
        TapedOrder {
            ticket: ticket(id),
            sequence,
            instant: time,
            time,
            late: false,
            terms: Default::default(),
        }
    };
    let (digest, end) =
        (Digest::of(format!("{orders:?}").as_bytes()), WallTime::from_nanos(100 * (number + 1)));
    Taped::Block { number, digest, end, lapsed: Vec::new(), orders: orders.iter().map(order).collect() }
}

#[test]
fn a_tape_that_differs_skips_reorders_invents_doubles_or_loses() {
    let (first, second) = (block(0, &[(1, 101, 10)]), block(1, &[(2, 102, 110)]));
    let told = |one: &[&Taped], other: &[&Taped]| {
        let mut story = Story::new();
        for (reader, blocks) in [(0, one), (1, other)] {
            story.add(1, Fact::Tape(reader, Taped::From(0)));
            blocks.iter().for_each(|&block| _ = story.add(1, Fact::Tape(reader, block.clone())));
        }
        story
    };
    let both = |blocks: &[&Taped]| told(blocks, blocks);
    both(&[&first, &second]).breaks(&[]);
    for other in [&[&first, &block(1, &[])][..], &[&second], &[&first], &[&first, &first, &second]] {
        told(&[&first, &second], other).breaks(&[Promise::OneTape]);
    }
    for wrong in [[(2, 102, 10), (1, 101, 20)], [(1, 101, 20), (2, 102, 10)], [(1, 101, 10), (2, 102, 101)]] {
        both(&[&block(0, &wrong)]).breaks(&[Promise::TapeOrder]);
    }
    both(&[&first]).breaks(&[Promise::Taped]);
    both(&[&first, &second, &block(2, &[(9, 103, 210)])]).breaks(&[Promise::Taped]);
    both(&[&first, &second, &block(2, &[(2, 103, 210)])]).breaks(&[Promise::Taped]);
}

#[test]
fn a_stream_that_differs_from_the_tape() {
    fn tape<'a>(story: &'a mut Story, third: &[(u128, u64, u64)]) -> &'a mut Story {
        let orders = [&[(1, 101, 10), (2, 102, 20)], third].concat();
        story.add(1, Fact::Tape(0, Taped::From(0))).add(1, Fact::Tape(0, block(0, &orders)))
    }
    for (third, if_abandoned, if_standing) in
        [(&[][..], &[][..], &[Promise::Taped][..]), (&[(3, 103, 30)], &[Promise::Taped], &[])]
    {
        tape(Story::new().strand().lose_disk().abandon(&ALL), third).breaks(if_abandoned);
        tape(Story::new().strand().see(&[0, 2], order(ticket(3), 103)), third).breaks(if_standing);
        tape(Story::new().trade(ticket(3), &[Step::Submitted]), third).breaks(if_abandoned);
    }
    tape(Story::new().note(Note::PromptTape), &[]).breaks(&[Promise::Taped]);
}
