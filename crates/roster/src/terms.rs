//! All that one roster says, and the rules by which it may change.

use std::collections::{BTreeMap, BTreeSet};

use evencast_proto::crypto::is_usable;
use evencast_types::{Member, NodeId, PrefixNote, PublicKey, Replacement, Roster, Rules};
use ipnet::Ipv4Net;

use crate::change::{Change, Signers, micros};
use crate::rotation::Rotation;
use crate::signature::{Digest, Key};

#[derive(Clone, Debug, PartialEq, Eq)]
struct Seat {
    member: Member,
    former_keys: Vec<PublicKey>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    name: String,
    seed: [u8; 32],
    rules: Rules,
    signers: Signers,
    seats: BTreeMap<NodeId, Seat>,
    prefixes: BTreeMap<Ipv4Net, PrefixNote>,
    retired: BTreeSet<NodeId>,
    replacements: Vec<Replacement>,
    /// Keys that the signers have replaced. They may be stolen, so none comes back.
    withdrawn: Vec<PublicKey>,
}

impl Terms {
    pub fn new(roster: &Roster, signers: Signers) -> Self {
        let seat = |member: &Member| Seat {
            member: member.clone(),
            former_keys: roster.former_keys(member.id).copied().collect(),
        };
        Self {
            name: roster.name().to_owned(),
            seed: *roster.seed(),
            rules: roster.rules(),
            signers,
            seats: roster.members().map(|member| (member.id, seat(member))).collect(),
            prefixes: roster.prefixes().iter().map(|note| (note.prefix, note.clone())).collect(),
            replacements: Vec::new(),
            withdrawn: Vec::new(),
            retired: roster.retired_ids().iter().copied().collect(),
        }
    }

    /// These terms with the members and prefixes of `roster`.
    pub fn with_members_of(&self, roster: &Roster) -> Self {
        Self { seed: self.seed, rules: self.rules, ..Self::new(roster, self.signers.clone()) }
    }

    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = NodeId> {
        self.seats.keys().copied()
    }

    pub fn roster(&self) -> Roster {
        self.try_roster().expect("terms are checked as they change")
    }

    fn try_roster(&self) -> Result<Roster, String> {
        let members = self.seats.values().map(|seat| seat.member.clone()).collect();
        let former =
            self.seats.iter().flat_map(|(&id, seat)| seat.former_keys.iter().map(move |&key| (id, key)));
        Roster::new(
            self.name.clone(),
            self.seed,
            self.rules,
            members,
            self.prefixes.values().cloned().collect(),
        )
        .map(|roster| {
            roster
                .with_replacements(self.replacements.clone())
                .with_former_keys(former.collect())
                .with_retired_ids(self.retired.iter().copied().collect())
        })
        .map_err(|error| error.to_string())
    }

    /// What the first amendment names as its predecessor. It does not depend on a file's layout.
    pub(crate) fn founding_digest(&self) -> Digest {
        let hex = |keys: &[PublicKey]| keys.iter().map(|&key| Key::from(key)).collect::<Vec<_>>();
        let seat = |Seat { member, former_keys }: &Seat| {
            (
                member.id.0,
                member.name.clone(),
                hex(&member.keys),
                hex(former_keys),
                member.address,
                member.gateway,
            )
        };
        let seats: Vec<_> = self.seats.values().map(seat).collect();
        let facts = [self.rules.into(), Change::Reseed { seed: self.seed }];
        let facts: Vec<_> = facts.into_iter().chain(self.prefixes.values().map(Change::from)).collect();
        let retired: Vec<_> = self.retired.iter().map(|id| id.0).collect();
        Digest::of("evencast founding roster 1", &(&self.name, &self.signers, seats, facts, retired))
    }

    /// The changes that lead to `target`, or why the signers cannot make it so.
    pub(crate) fn changes_to(&self, target: &Self) -> Result<Vec<Change>, String> {
        if target.name != self.name {
            return Err(format!("the venue's name cannot change from {:?}", self.name));
        }
        let gone = self.seats.keys().filter(|id| !target.seats.contains_key(id));
        let mut changes: Vec<_> = gone.map(|id| Change::Remove { id: id.0 }).collect();
        for Seat { member, .. } in target.seats.values() {
            let Member { id: NodeId(id), ref name, ref keys, address, gateway } = *member;
            let key = || match keys[..] {
                [key] => Ok(key.into()),
                _ => Err(format!("only {name:?} itself can take a second key, by `evencast venue rekey`")),
            };
            let Some(Seat { member: old, former_keys }) = self.seats.get(&member.id) else {
                changes.push(Change::Admit { id, name: name.clone(), key: key()?, address, gateway });
                continue;
            };
            if old.name != *name {
                return Err(format!("node {id} is {:?}, and a member's name cannot change", old.name));
            }
            // An outside source may know nothing of a member's own rotations, or of a replacement.
            if !keys
                .iter()
                .all(|key| [&old.keys, former_keys, &self.withdrawn].iter().any(|it| it.contains(key)))
            {
                changes.push(Change::ReplaceKey { id, key: key()? });
            }
            if (old.address, old.gateway) != (address, gateway) {
                changes.push(Change::Move { id, address, gateway });
            }
        }
        let dropped = self.prefixes.keys().filter(|prefix| !target.prefixes.contains_key(prefix));
        changes.extend(dropped.map(|&prefix| Change::DropPrefix { prefix }));
        let listed = target.prefixes.values().filter(|&note| self.prefixes.get(&note.prefix) != Some(note));
        changes.extend(listed.map(Change::from));
        changes.extend((target.rules != self.rules).then(|| target.rules.into()));
        changes.extend((target.seed != self.seed).then_some(Change::Reseed { seed: target.seed }));
        let signers = (target.signers != self.signers).then(|| target.signers.clone());
        changes.extend(signers.map(|signers| Change::SetSigners { signers }));
        Ok(changes)
    }

    pub(crate) fn amended(&self, founding: Digest, number: u32, changes: &[Change]) -> Result<Self, String> {
        let mut terms = self.clone();
        changes.iter().try_for_each(|change| terms.apply(founding, number, change))?;
        let roster = terms.try_roster()?;
        for change in changes.iter().filter(|_| terms.rules.pinned_only) {
            let (Change::Admit { id, .. } | Change::Move { id, .. }) = *change else { continue };
            if !roster.note_on(NodeId(id)).is_some_and(|note| note.pinned || !note.landmarks.is_empty()) {
                return Err(format!(
                    "node {id} needs its subnet or a landmark, since the venue is pinned_only"
                ));
            }
        }
        Ok(terms)
    }

    fn apply(&mut self, founding: Digest, number: u32, change: &Change) -> Result<(), String> {
        match change.clone() {
            Change::Admit { id, name, key, address, gateway } => {
                let id = NodeId(id);
                if self.retired.contains(&id) || self.seats.contains_key(&id) {
                    return Err(format!("the id {id} has been used; a new member needs a new id"));
                }
                if self.seats.values().any(|seat| seat.member.name == name) {
                    return Err(format!("two members are named {name:?}"));
                }
                let member = Member { id, name, keys: vec![self.unused(key)?], address, gateway };
                self.seats.insert(id, Seat { member, former_keys: Vec::new() });
            }
            Change::Remove { id } => {
                self.seat(id)?;
                self.seats.remove(&NodeId(id));
                self.retired.insert(NodeId(id));
            }
            Change::Move { id, address, gateway } => {
                let member = &mut self.seat(id)?.member;
                (member.address, member.gateway) = (address, gateway);
            }
            Change::ReplaceKey { id, key } => {
                let (key, seat) = (self.unused(key)?, self.seat(id)?);
                let old = [
                    std::mem::replace(&mut seat.member.keys, vec![key]),
                    std::mem::take(&mut seat.former_keys),
                ];
                self.withdrawn.extend(old.concat());
                self.replacements.push(Replacement { member: NodeId(id), roster: number, keys: vec![key] });
            }
            Change::Rotate { rotation } => self.rotate(founding, &rotation)?,
            Change::SetPrefix { prefix, pinned, last_link_us, landmarks } => {
                let last_link = last_link_us.map(micros);
                self.prefixes.insert(prefix, PrefixNote { prefix, pinned, last_link, landmarks });
            }
            Change::DropPrefix { prefix } => {
                self.prefixes.remove(&prefix).ok_or_else(|| format!("{prefix} is not listed"))?;
            }
            Change::SetRules {
                max_delay_ms,
                max_last_link_us,
                pinned_only,
                max_orders_per_s,
                max_bytes_per_s,
            } => {
                let (max_delay, max_last_link) = (micros(max_delay_ms) * 1000, micros(max_last_link_us));
                self.rules =
                    Rules { max_delay, max_last_link, pinned_only, max_orders_per_s, max_bytes_per_s };
            }
            Change::Reseed { seed } => self.seed = seed,
            Change::SetSigners { signers } => {
                signers.check()?;
                self.signers = signers;
            }
        }
        Ok(())
    }

    /// Changes nothing if it fails. A key is never taken twice, so no step can be played again.
    pub(crate) fn rotate(&mut self, founding: Digest, rotation: &Rotation) -> Result<(), String> {
        let (id, from, to) = (rotation.member, rotation.from.into(), rotation.to.into());
        let expected: &[PublicKey] = if rotation.finishes() { &[from, to] } else { &[from] };
        if self.seat(id)?.member.keys != expected {
            return Err(format!("the rotation does not start from the keys that node {id} has"));
        }
        if !rotation.is_signed(founding) {
            return Err(format!("the rotation does not bear node {id}'s signature"));
        }
        if rotation.finishes() {
            let seat = self.seat(id)?;
            seat.former_keys.push(seat.member.keys.remove(0));
        } else {
            let new = self.unused(rotation.to)?;
            self.seat(id)?.member.keys.push(new);
            self.replacements
                .iter_mut()
                .rfind(|it| it.member.0 == id)
                .into_iter()
                .for_each(|it| it.keys.push(new));
        }
        Ok(())
    }

    fn seat(&mut self, id: u16) -> Result<&mut Seat, String> {
        self.seats.get_mut(&NodeId(id)).ok_or_else(|| format!("no member has the id {id}"))
    }

    fn unused(&self, key: Key) -> Result<PublicKey, String> {
        let key = key.into();
        match self.seats.values().find(|it| it.member.keys.contains(&key) || it.former_keys.contains(&key)) {
            Some(seat) => Err(format!("node {} has or had the key {key}", seat.member.id)),
            None if self.withdrawn.contains(&key) => Err(format!("the signers have withdrawn the key {key}")),
            None if is_usable(&key) => Ok(key),
            None => Err(format!("{key} is not an Ed25519 public key; is a digit wrong?")),
        }
    }
}
