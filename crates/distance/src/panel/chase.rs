//! Asks for the votes that have not come.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_types::Instant;

use super::draw::Block;
use super::{Event, Panels, Status};
use crate::note::Note;
use crate::{Finding, Proof};

const MOST_ASKS: usize = 256;
const LONGEST_CHASE: Duration = Duration::from_secs(60);

impl Panels {
    /// The venue was running before this node started, so its panels have their answers already.
    pub fn expect_answers_soon(&mut self, now: Instant) {
        self.chase_gap = Duration::from_secs(2);
        self.chase_at = self.chase_at.min(now + self.chase_gap);
    }

    /// Asks again for votes that are missing, and gives up on panels that have had their time.
    pub(super) fn chase(&mut self, now: Instant) {
        // The asks are limited, so they go first to the panels whose time runs out first.
        let mut blocks: Vec<_> = self.open.iter().map(|(&block, &until)| (until, block)).collect();
        blocks.sort_unstable();
        let (mut asks, mut abandoned) = (BTreeSet::new(), Vec::new());
        for (until, block) in blocks {
            let lacks =
                |status| self.members_of(block).iter().find(|(_, id)| self.seats[id.index()].status < status);
            match lacks(Status::Placed) {
                Some(&(address, _)) if now < until => {
                    let panel = self.draw.panel(block);
                    let has_found = |it: &Finding| it.proof != Proof::Nothing;
                    let voted = self.tallies.get(&block).map_or(0, |it| it.ranks(panel, address, has_found));
                    let quiet = panel
                        .members()
                        .enumerate()
                        .filter(|&(rank, id)| voted >> rank & 1 == 0 && id != self.me);
                    asks.extend(quiet.map(|(_, id)| id).take(MOST_ASKS.saturating_sub(asks.len())));
                }
                _ => {
                    abandoned.extend(lacks(Status::Proven).map(|_| block));
                    self.give_up_on(now, block);
                }
            }
        }
        self.events.extend(asks.into_iter().map(|peer| Event::Note(peer, Note::Ask.encode())));
        self.plan_lone_surveys(now, &abandoned);
        self.chase_at = match self.open.values().min() {
            Some(&until) => until.min(now + self.chase_gap).max(now + Duration::from_secs(1)),
            None => Instant::NEVER,
        };
        self.chase_gap = (self.chase_gap * 3 / 2).min(LONGEST_CHASE);
    }

    /// Members that only their panel can place stay late, and it is asked for news from time to time.
    fn give_up_on(&mut self, now: Instant, block: Block) {
        self.open.remove(&block);
        for (_, id) in self.members_of(block).to_vec() {
            if self.seats[id.index()].status < Status::Proven && id != self.me && !self.may_survey_alone(id) {
                self.dispute(now, block, id);
                self.open.insert(block, Instant::NEVER);
            }
        }
    }
}
