//! 128.5. The signers restart the tape at block 17, where it grows to block 22, and then again at block 34.

use std::ops::Range;
use std::path::Path;

use evencast_replica::{Bookmark, Entry, Mender, Reader, Vault};
use evencast_tape::{Block, Certified, Ledger, Row};
use evencast_types::{NodeId, Roster, Sequence};

use crate::SECOND;
use crate::former_clerks::signed_with;
use crate::vaults::restarted;
use crate::venue::{STEP, Venue};

#[derive(Clone, Copy, PartialEq)]
enum Second {
    /// It names a block that follows those of the first restart.
    GoesOn,
    /// It names a block of the first clerks.
    TakesBack,
    /// The same, and a publisher has got further in the revoked blocks than on the tape that stands.
    TakesBackOrders,
}

struct Tapes {
    venue: Venue,
    rosters: [Roster; 2],
    followed: Vec<Certified>,
    standing: Vec<Certified>,
}

fn ledger_of(roster: &Roster, tape: &[Certified]) -> Ledger {
    let mut ledger = Ledger::genesis(roster);
    for certified in tape {
        ledger.replay(certified).unwrap();
    }
    ledger
}

pub fn grown(roster: &Roster, tape: &[Certified], end: u64, edit: impl Fn(&mut Block)) -> Vec<Certified> {
    let (mut ledger, mut tape) = (ledger_of(roster, tape), tape.to_vec());
    for number in ledger.blocks()..end {
        tape.push(signed_with(roster, &ledger, number, None, &edit));
        ledger.replay(tape.last().unwrap()).unwrap();
    }
    tape
}

fn entry(certified: &Certified) -> Entry {
    Entry::new(certified.clone(), []).unwrap()
}

impl Tapes {
    fn new(second: Second) -> Self {
        let mut venue = Venue::new(3, 1);
        venue.is_ticking = false;
        let old = grown(&venue.roster, &[], 34, |_| {});
        let first = restarted(&venue, &[old[16].tip().place()]);
        let row = Row { publisher: NodeId(2), end: Sequence(5), hash: [1; 32] };
        let mut followed = grown(&first, &old[..17], 34, |block| {
            block.inherited.extend((second == Second::TakesBackOrders).then_some(row))
        });
        let named = if second == Second::GoesOn { &followed } else { &old };
        let last = restarted(&venue, &[old[16].tip().place(), named[33].tip().place()]);
        let standing = grown(&last, named, 40, |_| {});
        followed.truncate(22);
        Self { venue, rosters: [first, last], followed, standing }
    }

    /// The blocks that it is given, each of which must stand.
    fn shown(&self, reader: &Reader) -> Vec<u64> {
        let stands = |number: &u64| {
            let given = reader.entry(*number).ok();
            assert_eq!(given, reader.next_entry(*number, &mut Bookmark::default()).ok().map(|it| it.0));
            given
                .inspect(|it| assert!(it.certified == self.standing[*number as usize], "block {number}"))
                .is_some()
        };
        (0..40).filter(stands).collect()
    }

    /// Node 2 has followed the first restart, and returns. It may never show a block that does not stand.
    fn rejoin(&mut self) -> Vec<u64> {
        for (node, tape) in [&self.standing, &self.standing, &self.followed].into_iter().enumerate() {
            let (now, roster) = (self.venue.now(), &self.rosters[usize::from(node < 2)]);
            let replica = self.venue.nodes[node].replica.as_mut().unwrap();
            for (number, certified) in tape.iter().enumerate() {
                if number == 34 {
                    replica.set_roster(roster.clone().into());
                } else if number == 17 && certified.tip().committee == 1 {
                    replica.set_roster(self.rosters[0].clone().into());
                }
                replica.handle_final(now, certified.clone(), Vec::new());
            }
            assert_eq!(replica.ledger().blocks(), tape.len() as u64);
        }
        self.venue.roster = self.rosters[1].clone().into();
        (0..3).for_each(|node| self.venue.start(node));
        for _ in 0..4 * SECOND.as_millis() / STEP.as_millis() {
            self.shown(&self.venue.nodes[2].reader);
            self.venue.run(STEP);
        }
        self.shown(&self.venue.nodes[2].reader)
    }

    /// The second restart says whose block it names.
    fn name_committee(&mut self) {
        let mut committees = self.rosters[1].committees().to_vec();
        committees[2].continues = Some(self.standing[33].tip().committee);
        self.rosters[1] = self.rosters[1].clone().with_committees(committees);
    }

    fn follow(&self, dir: &Path) -> Vault {
        let mut vault = Vault::open(self.venue.now(), dir, &self.venue.roster).unwrap();
        for certified in &self.followed {
            vault.append(entry(certified), &self.rosters[0]).unwrap();
        }
        vault
    }

    /// An archive that has followed the first restart leaps to the end, and mends from a source that lacks these blocks.
    fn catch_up(&self, dir: &Path, lacked: Range<u64>) -> Vault {
        let (mut vault, last) = (self.follow(dir), &self.rosters[1]);
        self.shown(Vault::open(self.venue.now(), dir, last).unwrap().reader());
        let end = ledger_of(last, &self.standing);
        vault.heed_checkpoint(&end, last).unwrap();
        assert!(vault.believes(&end, last));
        vault.leap(end, last).unwrap();
        self.mend(&mut vault, lacked);
        vault
    }

    fn mend(&self, vault: &mut Vault, lacked: Range<u64>) {
        let (mender, last) = (&mut Mender::default(), &self.rosters[1]);
        while let Some(number) = vault.wanted(mender) {
            self.shown(vault.reader());
            match lacked.contains(&number) {
                true => vault.handle_lack(mender, Some(lacked.end)),
                false => vault.handle_old_entry(mender, entry(&self.standing[number as usize]), last),
            }
            .unwrap();
        }
        vault.stop_awaiting(last);
    }
}

#[test]
fn a_node_replaces_the_blocks_of_a_restart_that_was_taken_back() {
    for second in [Second::GoesOn, Second::TakesBack, Second::TakesBackOrders] {
        let mut tapes = Tapes::new(second);
        assert_eq!(tapes.rejoin(), Vec::from_iter(0..40));
        assert_eq!(tapes.venue.path(2).join("given-up-by-roster-2").exists(), second != Second::GoesOn);
        tapes.venue.start(2);
        tapes.venue.run(SECOND);
        assert_eq!(tapes.shown(&tapes.venue.nodes[2].reader), Vec::from_iter(0..40));
    }
}

#[test]
fn an_archive_sets_aside_just_the_blocks_of_a_restart_that_was_taken_back() {
    for second in [Second::GoesOn, Second::TakesBack, Second::TakesBackOrders] {
        for lacked in [0..0, 0..30] {
            let (tapes, dir) = (Tapes::new(second), tempfile::tempdir().unwrap());
            let own = if second == Second::GoesOn { 22 } else { 17 };
            let expected = Vec::from_iter((0..40).filter(|it| *it < own || !lacked.contains(it)));
            assert_eq!(tapes.shown(tapes.catch_up(dir.path(), lacked).reader()), expected);
            let open =
                |dir: &Path, at: usize| Vault::open(tapes.venue.now(), dir, &tapes.rosters[at]).unwrap();
            assert_eq!(tapes.shown(open(dir.path(), 1).reader()), expected);
            let aside = dir.path().join("given-up-by-roster-2");
            assert_eq!(aside.exists(), second != Second::GoesOn);
            assert!(
                !aside.exists()
                    || open(&aside, 0).reader().entry(21).unwrap().certified == tapes.followed[21]
            );
        }
    }
}

#[test]
fn nor_does_it_show_them_if_no_source_has_any_block_from_before_the_second_restart() {
    let (tapes, dir) = (Tapes::new(Second::TakesBack), tempfile::tempdir().unwrap());
    assert!(tapes.catch_up(dir.path(), 0..34).reader().entry(17).is_err());
}

#[test]
fn with_no_such_block_it_shows_them_just_if_the_restart_says_that_it_goes_on_from_them() {
    for (second, is_named) in
        [Second::GoesOn, Second::TakesBack].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut tapes, dir) = (Tapes::new(second), tempfile::tempdir().unwrap());
        if is_named {
            tapes.name_committee();
        }
        let own = if is_named && second == Second::GoesOn { 22 } else { 17 };
        let vault = tapes.catch_up(dir.path(), 0..34);
        let mut reopened = Vault::open(tapes.venue.now(), dir.path(), &tapes.rosters[1]).unwrap();
        for reader in [vault.reader(), reopened.reader()] {
            assert_eq!(tapes.shown(reader), Vec::from_iter((0..own).chain(34..40)));
            assert_eq!(
                (reader.missing().into_iter().flatten().min(), reader.next_held(own)),
                (Some(own), 34)
            );
        }
        tapes.mend(&mut reopened, 0..0);
        assert_eq!(tapes.shown(reopened.reader()), Vec::from_iter(0..40));
    }
}

#[test]
fn a_running_archive_hides_them_from_when_it_has_the_roster_though_no_source_answers() {
    for is_named in [false, true] {
        let (mut tapes, dir) = (Tapes::new(Second::TakesBack), tempfile::tempdir().unwrap());
        if is_named {
            tapes.name_committee();
        }
        let mut vault = tapes.follow(dir.path());
        assert!(vault.reader().entry(21).is_ok());
        vault.tend(&tapes.rosters[1]).unwrap();
        vault.stop_awaiting(&tapes.rosters[1]);
        assert_eq!(tapes.shown(vault.reader()), Vec::from_iter(0..17));
    }
}

/// The third restart names block 37 of the first restart's tape, which the second gave up.
#[test]
fn three_restarts_can_go_back_and_forth_between_two_tapes() {
    let (mut tapes, dir) = (Tapes::new(Second::TakesBack), tempfile::tempdir().unwrap());
    let mut vault = tapes.catch_up(dir.path(), 0..0);
    let again = grown(&tapes.rosters[0], &tapes.followed, 38, |_| {});
    let ends = [&tapes.followed[16], &tapes.standing[33], &again[37]].map(|it| it.tip().place());
    tapes.rosters[1] = restarted(&tapes.venue, &ends);
    tapes.standing = grown(&tapes.rosters[1], &again, 40, |_| {});
    let _ = vault.tend(&tapes.rosters[1]);
    vault.stop_awaiting(&tapes.rosters[1]);
    assert_eq!(tapes.shown(vault.reader()), Vec::from_iter(0..17));
}
