//! Joins, removals, rotations and revocations, woven into a plan's faults.

use std::collections::BTreeMap;

use anyhow::Context;
use evencast_proto::SecretKey;
use evencast_roster::{Chain, Change, Rotation};
use evencast_types::{Member, NodeId, Roster, TapeEnd};
use evencast_world::{Action, Disk, Notary};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plan::{CALM_FROM_MS, Cue, Move, ROUND_MS, RosterChange, STORM_FROM_MS, STORM_TO_MS};
use crate::record::Note;

/// Who joins and who leaves. Each changes the clerks as a lost disk does, and counts as one.
#[derive(Clone, Copy, Default)]
pub struct Turnover {
    pub joiner: Option<NodeId>,
    pub leaver: Option<NodeId>,
}

impl Turnover {
    /// The joiner has the highest id, as in a real venue. `room` is how many of the two the venue can bear.
    pub fn draw(seed: u64, nodes: &[NodeId], room: usize) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x7475_726e);
        let has_joiner = room > 1 || (room == 1 && rng.random());
        let (founders, joiner) = nodes.split_at(nodes.len() - usize::from(has_joiner));
        let leaver = founders[1..].choose(rng).filter(|_| room > usize::from(has_joiner));
        Self { joiner: joiner.first().copied(), leaver: leaver.copied() }
    }

    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        self.joiner.into_iter().chain(self.leaver)
    }
}

/// The joiner comes in the first round, which begins at `from_ms`, and the leaver goes in the last. One restart
/// in four is under a new key.
pub fn weave(cues: &mut Vec<Cue>, seed: u64, turnover: Turnover, from_ms: u64, rounds: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x6b65_7973);
    let mut added = Vec::new();
    let mut add =
        |at_ms, moves: &[Move]| added.extend(moves.iter().map(|what| Cue { at_ms, what: what.clone() }));
    let mut keep_down = |node, during: std::ops::RangeInclusive<u64>| {
        cues.retain(|cue| match cue.what {
            Move::Do(Action::Restart { node: it, .. }) | Move::Say(Note::Isolated(it)) => {
                it != node || !during.contains(&cue.at_ms)
            }
            _ => true,
        });
    };
    if let Some(node) = turnover.joiner {
        let at_ms = from_ms + rng.random_range(STORM_FROM_MS..STORM_TO_MS);
        keep_down(node, 0..=at_ms);
        add(0, &[Move::Do(Action::Kill(node)), Move::Roster(node, RosterChange::Omit)]);
        let start = Move::Do(Action::Restart { node, disk: Disk::Wiped });
        add(at_ms, &[Move::Roster(node, RosterChange::Join), Move::Say(Note::DiskLost(node)), start]);
    }
    if let Some(node) = turnover.leaver {
        let at_ms = from_ms + (rounds - 1) * ROUND_MS + rng.random_range(STORM_FROM_MS..STORM_TO_MS);
        keep_down(node, at_ms..=u64::MAX);
        let removal = Move::Roster(node, RosterChange::Remove);
        add(at_ms, &[Move::Do(Action::Kill(node)), Move::Say(Note::Removed(node)), removal]);
    }
    let mut busy_until = BTreeMap::new();
    for cue in cues.iter() {
        let Move::Do(Action::Restart { node, .. }) = cue.what else { continue };
        let at_ms = cue.at_ms.saturating_sub(rng.random_range(1..1_000));
        let is_free = busy_until.get(&node).is_none_or(|&until_ms| until_ms < at_ms);
        if !is_free || turnover.joiner == Some(node) || !rng.random_ratio(1, 4) {
            continue;
        }
        let done_ms = cue.at_ms + rng.random_range(1..2_000);
        busy_until.insert(node, done_ms);
        add(at_ms, &[Move::Say(Note::KeyChanged(node))]);
        if rng.random() {
            add(at_ms, &[Move::Roster(node, RosterChange::Revoke)]);
        } else {
            add(at_ms, &[Move::Roster(node, RosterChange::Rotate)]);
            add(done_ms, &[Move::Roster(node, RosterChange::FinishRotation)]);
        }
    }
    (0..rounds).for_each(|round| add(from_ms + round * ROUND_MS + CALM_FROM_MS, &[Move::TendTape]));
    cues.append(&mut added);
    cues.sort_by_key(|cue| cue.at_ms);
}

/// Keeps the roster through a campaign.
pub struct Registrar {
    /// With the joiner.
    all: Roster,
    founding: Roster,
    /// Present from the first change.
    notary: Option<Notary>,
    /// The newest of each node, by id.
    secrets: Vec<SecretKey>,
    keys: ChaCha8Rng,
}

impl Registrar {
    pub fn new(all: Roster, secrets: Vec<SecretKey>) -> Self {
        Self { founding: all.clone(), notary: None, secrets, keys: ChaCha8Rng::from_seed(*all.seed()), all }
    }

    pub fn chain(&self) -> Option<&Chain> {
        self.notary.as_ref().map(Notary::chain)
    }

    pub fn roster(&self) -> Option<Roster> {
        self.notary.as_ref().map(Notary::roster)
    }

    pub fn restart_tape(&mut self, TapeEnd { next, parent }: TapeEnd) -> anyhow::Result<Roster> {
        let notary =
            self.notary.as_mut().context("the tape needs a restart, though no roster has changed")?;
        notary.enact(vec![Change::RestartTape { next, parent, committee: None }])?;
        Ok(notary.roster())
    }

    /// Returns the new roster, and the key that the node is to start with from now on, if that is new.
    pub fn apply(
        &mut self,
        node: NodeId,
        change: RosterChange,
    ) -> anyhow::Result<(Roster, Option<SecretKey>)> {
        let all = &self.all;
        if change == RosterChange::Omit {
            let members = all.members().filter(|it| it.id != node).cloned().collect();
            self.founding =
                Roster::new(all.name().into(), *all.seed(), all.rules(), members, all.prefixes().into())?;
            return Ok((self.founding.clone(), None));
        }
        let notary = self.notary.take().map_or_else(|| Notary::found(&self.founding), Ok)?;
        let notary = self.notary.insert(notary);
        let is_new_key = matches!(change, RosterChange::Rotate | RosterChange::Revoke);
        let new = is_new_key.then(|| SecretKey::from_bytes(self.keys.random()));
        let (id, founding, held) = (node.0, notary.chain().founding_digest(), &self.secrets[node.index()]);
        let listed = notary.roster().member(node).cloned();
        let signed = match (change, &new, listed) {
            (RosterChange::Join, ..) => {
                let Member { name, keys, address, gateway, .. } =
                    all.member(node).expect("it was cast").clone();
                vec![Change::Admit { id, name, key: keys[0].into(), address, gateway }]
            }
            (.., None) => Vec::new(),
            (RosterChange::Revoke, Some(new), _) => vec![Change::ReplaceKey { id, key: new.public().into() }],
            (_, Some(new), _) => {
                vec![Change::Rotate { rotation: Rotation::begin(founding, node, held, new) }]
            }
            (RosterChange::FinishRotation, _, Some(member)) => {
                vec![Change::Rotate { rotation: Rotation::finish(founding, node, member.keys[0], held) }]
            }
            _ => vec![Change::Remove { id }],
        };
        notary.enact(signed)?;
        new.iter().for_each(|secret| self.secrets[node.index()] = secret.clone());
        Ok((notary.roster(), new))
    }
}
