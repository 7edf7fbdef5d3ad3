//! One running clerk: its desk, and its reports on the slots that are not yet final.

use std::ops::ControlFlow;

use evencast_proto::notice::Notice;
use evencast_proto::{Core, SecretKey, Store, Suite, TapeNews};
use evencast_tape::{Bench, Desk, Ledger, Report, RosterMark, Series, Stance, Wish, most_rows};
use evencast_types::{NodeId, WallTime};

use crate::Observed;

pub struct Clerk {
    pub desk: Desk,
    pub reports: Series,
}

impl Clerk {
    /// It is given what its node's log holds past the cut.
    pub fn new<S: Suite, L: Store>(now: WallTime, core: &Core<S, L>, ledger: &Ledger) -> Self {
        let mut desk = Desk::new(ledger, core.roster().tape());
        for publisher in (0..core.roster().id_limit()).map(|id| NodeId(id as u16)) {
            let _ = core.store().read(publisher, ledger.cut().end(publisher), &mut |batch| {
                let hash = batch.receipt().hash();
                desk.hold(batch, hash, now);
                ControlFlow::Continue(())
            });
        }
        Self { desk, reports: Series::default() }
    }

    pub fn see(&mut self, Observed { news, handed_over, .. }: Observed) {
        for (arrived, news) in news {
            match news {
                TapeNews::Notice(it) => self.desk.notice(it.publisher, it.instant, it.seal, arrived.wall),
                TapeNews::Offer(batch) => {
                    let hash = batch.receipt().hash();
                    self.desk.offer(batch, hash, arrived.wall);
                }
                _ => {}
            }
        }
        for (batch, arrived) in handed_over {
            let receipt = batch.receipt();
            self.desk.see(batch, receipt.hash(), Notice::seal_of(&receipt), arrived);
        }
    }

    /// Nobody checks the signatures, so any `key` will do.
    pub fn report<S: Suite, L: Store>(
        &mut self,
        now: WallTime,
        core: &Core<S, L>,
        (ledger, bench): (&Ledger, &Bench),
        key: &SecretKey,
        colludes: bool,
    ) {
        let roster = core.roster();
        let successor = roster.committees().last().map(|it| it.from).filter(|&it| it > bench.committee());
        let stance = Stance {
            roster: RosterMark { number: roster.number(), digest: roster.digest() },
            wish: successor.map(|committee| Wish { epoch: ledger.tip().term().0, committee }),
            ..Stance::on_chains(roster, &self.desk.inheritance, &core.accused(), ledger.cut())
        };
        while let Some(mut sighting) = self.desk.sighting(now, most_rows(bench)) {
            if colludes {
                (sighting.on_time, sighting.late) = Default::default();
            }
            self.reports.add(Report::sign::<S>(sighting, stance.clone(), bench, key));
        }
    }
}
