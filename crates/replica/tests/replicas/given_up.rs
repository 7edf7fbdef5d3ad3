//! 181.1 to 181.3. Node 2 has come to block 40 when the signers restart the tape at block 20, where the others end.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use evencast_batch::Production;
use evencast_replica::{Form, Note, Replica};
use evencast_tape::Certified;
use evencast_types::{NodeId, Roster, TapeEnd};

use crate::SECOND;
use crate::revoked::grown;
use crate::vaults::restarted;
use crate::venue::Venue;

struct Story {
    venue: Venue,
    old: Vec<Certified>,
    /// With the restart.
    roster: Arc<Roster>,
    new: Vec<Certified>,
}

impl Story {
    fn new() -> Self {
        let mut venue = Venue::new(3, 1);
        venue.is_ticking = false;
        let old = grown(&venue.roster, &[], 40, |_| {});
        let roster = Arc::new(restarted(&venue, &[old[19].tip().place()]));
        let new = grown(&roster, &old[..20], 30, |_| {});
        let mut story = Self { venue, old: old.clone(), roster, new };
        (0..3).for_each(|node| story.give(node, &old[..if node == 2 { 40 } else { 20 }]));
        story.venue.meddler = Box::new(|_, _, _, _| None);
        story.venue.run(SECOND);
        story.venue.meddler = Box::new(|_, _, _, note| Some(note));
        story
    }

    fn replica(&mut self, node: usize) -> &mut Replica<Production> {
        self.venue.nodes[node].replica.as_mut().unwrap()
    }

    fn give(&mut self, node: usize, tape: &[Certified]) {
        let now = self.venue.now();
        tape.iter().for_each(|it| self.replica(node).handle_final(now, it.clone(), Vec::new()));
    }

    fn hand_out(&mut self, roster: &Arc<Roster>, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.replica(node).set_roster(Arc::clone(roster)));
    }

    fn shown(&self, node: usize) -> Vec<Certified> {
        Vec::from_iter((0..).map_while(|it| Some(self.venue.nodes[node].reader.entry(it).ok()?.certified)))
    }
}

#[test]
fn a_node_sets_its_given_up_blocks_aside_and_follows_the_new_tape() {
    for is_running in [true, false] {
        let mut story = Story::new();
        story.venue.roster = story.roster.clone();
        story.hand_out(&story.roster.clone(), &[0, 1, 2]);
        if !is_running {
            story.venue.start(2);
        }
        assert_eq!(story.shown(2), story.old[..20]);
        story.give(0, &story.new.clone());
        story.venue.run(3 * SECOND);
        assert!((0..3).all(|node| story.shown(node) == story.new));
        assert_eq!(
            (story.replica(2).trouble().cloned(), story.replica(2).has_cut_back()),
            (None, is_running)
        );
        assert!(story.venue.path(2).join("given-up-by-roster-1").exists());
    }
}

#[test]
fn it_gives_them_to_no_peer_though_its_disk_cannot_set_them_aside() {
    let mut story = Story::new();
    story.venue.nodes[2].disk.set_free(0);
    story.hand_out(&story.roster.clone(), &[2]);
    let (now, told) = (story.venue.now(), Rc::new(RefCell::new(Vec::new())));
    for form in [Form::Bare, Form::Whole, Form::Start] {
        for number in [19, 25, u64::MAX - 1] {
            story.replica(2).handle_note(
                now,
                NodeId(1),
                Note::Ask { number, offset: 0, form, follow: false },
            );
        }
    }
    let seen = Rc::clone(&told);
    story.venue.meddler = Box::new(move |_, from, _, note| {
        if let (2, Some(Note::Piece { next, .. } | Note::End { next, .. })) = (from, Note::decode(&note)) {
            seen.borrow_mut().push(next);
        }
        Some(note)
    });
    story.venue.run(5 * SECOND);
    assert_eq!((told.borrow().iter().max(), story.replica(2).ledger().blocks()), (Some(&20), 40));
    assert!((0..3).all(|node| story.shown(node) == story.old[..20]));
    story.venue.nodes[2].disk.set_free(u64::MAX);
    story.venue.run(2 * SECOND);
    assert_eq!(story.replica(2).ledger().blocks(), 20);
}

#[test]
fn a_lone_clerk_takes_no_block_of_another_tape_for_its_second_copy() {
    // Node 2 has yet to get the roster. Release 0.5.0 ends its answer before the hash.
    for (node, is_released, shown) in [(2, false, 20), (2, true, 20), (1, false, 30), (1, true, 30)] {
        let mut story = Story::new();
        story.venue.nodes[3 - node].replica = None;
        story.hand_out(&story.roster.clone(), if node == 1 { &[0, 1] } else { &[0] });
        story.venue.meddler = Box::new(move |_, _, _, note| match Note::decode(&note) {
            Some(Note::Synced { hash: Some(_), .. }) if is_released => Some(note.slice(..note.len() - 33)),
            _ => Some(note),
        });
        for end in [21, 30] {
            story.give(0, &story.new.clone()[..end]);
            story.venue.run(2 * SECOND);
        }
        assert!((story.venue.nodes[0].reader.shown_end().max(20)) == shown, "node {node}, {is_released}");
    }
}

#[test]
fn blocks_that_were_set_aside_return_if_the_signers_take_them_back() {
    // The tape that is then given up has grown past the named block, or not as far, or not at all.
    for followed in [45, 30, 20] {
        let mut story = Story::new();
        story.hand_out(&story.roster.clone(), &[2]);
        story.venue.nodes[..2].iter_mut().for_each(|it| it.replica = None);
        story.venue.run(SECOND);
        story.give(2, &grown(&story.roster, &story.old[..20], followed, |_| {}));
        assert_eq!(story.replica(2).ledger().blocks(), followed);
        let ends = [19, 39].map(|at| story.old[at].tip().place());
        story.hand_out(&Arc::new(restarted(&story.venue, &ends)), &[2]);
        story.venue.run(4 * SECOND);
        assert_eq!(story.shown(2), story.old);
    }
}

#[test]
fn a_restart_that_names_a_wrong_hash_moves_no_block() {
    let mut story = Story::new();
    story.venue.nodes[..2].iter_mut().for_each(|it| it.replica = None);
    story.hand_out(&Arc::new(restarted(&story.venue, &[TapeEnd { next: 20, parent: [7; 32] }])), &[2]);
    story.venue.run(SECOND);
    assert_eq!((story.replica(2).ledger().blocks(), story.shown(2).len()), (40, 20));
    assert_eq!(story.replica(2).trouble(), Some(&evencast_replica::Trouble::OtherTape));
}

/// 192.3. Node 2 has set blocks 20 to 40 aside and followed the others to block 30. It alone hears that they stand again.
#[test]
fn they_return_though_peers_still_offer_the_end_of_the_revoked_tape() {
    let mut story = Story::new();
    story.hand_out(&story.roster.clone(), &[0, 1, 2]);
    story.give(0, &story.new.clone());
    story.venue.run(3 * SECOND);
    assert_eq!(story.shown(2), story.new);
    let ends = [19, 39].map(|at| story.old[at].tip().place());
    story.venue.roster = Arc::new(restarted(&story.venue, &ends));
    story.hand_out(&story.venue.roster.clone(), &[2]);
    story.venue.run(3 * SECOND);
    assert_eq!((story.replica(2).ledger().blocks(), story.shown(2).len()), (40, 40));
    story.hand_out(&story.venue.roster.clone(), &[0, 1]);
    let standing = grown(&story.venue.roster, &story.old, 45, |_| {});
    story.give(2, &standing);
    story.venue.run(15 * SECOND);
    assert!((0..3).all(|node| story.shown(node) == standing));
}

#[test]
fn nor_does_a_node_go_on_from_that_end_because_its_own_clerk_remembers_it() {
    let mut story = Story::new();
    story.hand_out(&story.roster.clone(), &[0, 2]);
    story.give(0, &story.new.clone());
    story.venue.meddler = Box::new(|_, _, _, _| None);
    story.venue.run(SECOND);
    let ends = [19, 39].map(|at| story.old[at].tip().place());
    story.venue.roster = Arc::new(restarted(&story.venue, &ends));
    story.venue.start(2);
    let (now, revoked) = (story.venue.now(), story.replica(0).ledger().clone());
    assert_eq!((revoked.blocks(), story.replica(2).ledger().blocks()), (30, 20));
    story.replica(2).skip_to(now, revoked);
    story.venue.run(3 * SECOND);
    assert_eq!(story.shown(2), story.old);
}
