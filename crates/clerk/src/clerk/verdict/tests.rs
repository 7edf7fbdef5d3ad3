//! A quorum has signed a block that no running node has. Then anything happens to any clerk, and those that are in touch
//! apply the rule. Nobody shows a clerk its lost votes, which is the worst case.

use evencast_tape::quorum_of;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Sound,
    OldCopy,
    Empty,
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Here,
    Away,
    Removed,
}

#[derive(Clone, Copy, Debug)]
struct Fate {
    has_signed: bool,
    disk: Disk,
    place: Place,
}

#[derive(Debug)]
struct World {
    clerks: Vec<Fate>,
    stage: Stage,
    /// A member that is no clerk holds the block, and is away.
    misses_member: bool,
}

/// The rule does not tell one seat from another, so the order of the fates does not matter.
fn for_each_world(mut check: impl FnMut(&World)) {
    let fate = |kind: usize| Fate {
        has_signed: kind % 2 == 1,
        disk: [Disk::Sound, Disk::OldCopy, Disk::Empty, Disk::Damaged][kind / 2 % 4],
        place: [Place::Here, Place::Away, Place::Removed][kind / 8],
    };
    let mut lists = vec![Vec::new()];
    for seats in 1..=5 {
        let longer = |list: Vec<usize>| {
            (list.last().copied().unwrap_or(0)..24).map(move |kind| [&list[..], &[kind]].concat())
        };
        lists = lists.into_iter().flat_map(longer).collect();
        for clerks in lists.iter().map(|list| Vec::from_iter(list.iter().copied().map(fate))) {
            let mut world = World { clerks, stage: Stage::NoBlock, misses_member: false };
            if world.count(|it| it.has_signed) < quorum_of(seats) || world.staying() < 2 * world.third() - 1 {
                continue;
            }
            for stage in [Stage::NoBlock, Stage::NewCommittee, Stage::UnderWay] {
                for misses_member in [false, true] {
                    (world.stage, world.misses_member) = (stage, misses_member);
                    check(&world);
                }
            }
        }
    }
}

impl World {
    fn count(&self, is_so: impl Fn(&Fate) -> bool) -> usize {
        self.clerks.iter().filter(|it| is_so(it)).count()
    }

    fn staying(&self) -> usize {
        self.count(|it| it.place != Place::Removed)
    }

    fn third(&self) -> usize {
        self.clerks.len().div_ceil(3)
    }

    fn quorum(&self) -> usize {
        quorum_of(self.clerks.len()).min(self.staying())
    }

    /// Each clerk that is here, with its last verdict. One that may vote is a witness for the others from then on.
    fn verdicts(&self, have_all_started: bool) -> Vec<(Fate, Result<(), Standing>)> {
        let first = |it: &Fate| match it.disk {
            Disk::Sound if !have_all_started => (*it, Ok(())),
            _ => (*it, Err(Standing::CatchingUp)),
        };
        let mut here = Vec::from_iter(self.clerks.iter().filter(|it| it.place == Place::Here).map(first));
        let health = |(fate, verdict): &(Fate, Result<(), Standing>)| match fate.disk {
            Disk::Empty if verdict.is_err() => Health::Fresh,
            Disk::Damaged if verdict.is_err() => Health::Forgetful,
            _ => Health::Whole,
        };
        for at in (0..here.len()).cycle().take(here.len() * here.len()) {
            let others = || here.iter().enumerate().filter(|it| it.0 != at).map(|it| it.1);
            let case = Case {
                quorum: self.quorum(),
                third: self.third(),
                others: self.staying() - 1,
                has_vacancy: self.staying() < self.clerks.len(),
                stage: self.stage,
                health: health(&here[at]),
                answers: others().count(),
                witnesses: others().filter(|it| health(it) == Health::Whole).count(),
                waiting: others().filter(|it| it.1.is_err()).count(),
                is_level: true,
                is_stuck: true,
                hears_named: here.len() == self.staying(),
                hears_members: here.len() == self.staying() && !self.misses_member,
                lacks_permit: false,
            };
            here[at].1 = here[at].1.clone().or(case.verdict());
        }
        here
    }

    /// A node still has the block, and a quorum votes of which none remembers it.
    fn forks(&self) -> bool {
        let is_held =
            self.misses_member || self.count(|it| it.disk == Disk::Sound && it.place != Place::Here) > 0;
        let is_free = |(it, verdict): &(Fate, Result<(), Standing>)| {
            verdict.is_ok() && !(it.has_signed && it.disk == Disk::Sound)
        };
        is_held && self.verdicts(false).into_iter().filter(is_free).count() >= self.quorum()
    }
}

#[test]
fn a_block_is_made_again_only_if_disks_hide_that_they_have_lost_it() {
    let (mut worlds, mut forks) = (0, 0);
    for_each_world(|world| {
        worlds += 1;
        if world.forks() {
            forks += 1;
            // An empty disk hides its loss only while the committee may never have run.
            let hides = |it: &Fate| {
                it.disk == Disk::OldCopy || it.disk == Disk::Empty && world.stage != Stage::UnderWay
            };
            assert!(world.count(|it| it.has_signed && it.place == Place::Here && hides(it)) > 0, "{world:?}");
            assert!(world.count(|it| it.has_signed && it.disk != Disk::Sound) >= world.third(), "{world:?}");
        }
    });
    println!("{forks} of {worlds} states fork");
    assert!(forks > 0, "a quorum of old copies cannot be told from a sound one");
}

#[test]
fn no_disk_makes_a_first_block_without_every_clerk_or_a_lone_clerks_without_every_member() {
    for_each_world(|world| {
        let misses_clerk = world.count(|it| it.place == Place::Away) > 0;
        if world.stage == Stage::NoBlock && misses_clerk || world.staying() == 1 && world.misses_member {
            assert!(world.verdicts(true).iter().all(|it| it.1.is_err()), "{world:?}");
        }
    });
}

#[test]
fn a_quorum_of_sound_disks_goes_on_whoever_else_is_away() {
    for_each_world(|world| {
        let sound = world.count(|it| it.place == Place::Here && it.disk == Disk::Sound);
        if sound >= world.quorum().max(2) && world.stage != Stage::NoBlock {
            let verdicts = world.verdicts(true);
            assert!(verdicts.iter().all(|it| it.0.disk != Disk::Sound || it.1.is_ok()), "{world:?}");
            assert!(verdicts.iter().all(|it| it.0.disk != Disk::Damaged || it.1.is_err()), "{world:?}");
        }
    });
}

#[test]
fn once_everyone_is_back_a_quorum_votes_unless_a_removed_clerk_may_hold_more() {
    for_each_world(|world| {
        if world.count(|it| it.place == Place::Away) == 0 && !world.misses_member {
            let verdicts = world.verdicts(true);
            let asks_signers = verdicts.iter().any(|it| it.1 == Err(Standing::AwaitingSigners));
            let voters = verdicts.iter().filter(|it| it.1.is_ok()).count();
            assert!(
                voters >= world.quorum() || asks_signers && world.staying() < world.clerks.len(),
                "{world:?}"
            );
        }
    });
}

#[test]
fn a_clerk_that_knows_of_its_loss_never_votes_without_everyone() {
    for_each_world(|world| {
        if world.stage == Stage::UnderWay && world.count(|it| it.place == Place::Away) > 0 {
            assert!(
                world.verdicts(false).iter().all(|it| it.0.disk != Disk::Damaged || it.1.is_err()),
                "{world:?}"
            );
        }
    });
}
