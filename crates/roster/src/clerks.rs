//! Which members are the clerks, roster by roster.

use std::collections::BTreeSet;

use evencast_types::{
    Clerk, Committee, ENOUGH_CLERKS, MAX_CLERKS, Member, NodeId, Roster, TapeEnd, USUAL_CLERKS,
};

use crate::change::Change;

/// The clerks are those that the signers last named or, if they never have, the founders. One that leaves is a clerk
/// no more, and joiners only fill a small default committee up. If the last founder leaves, the members of that day are the founders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Clerks {
    named: Option<BTreeSet<NodeId>>,
    founders: BTreeSet<NodeId>,
    committees: Vec<Committee>,
    /// Of the roster that is not yet settled.
    restart: Option<TapeEnd>,
    continues: Option<u32>,
}

impl Clerks {
    pub fn found(roster: &Roster) -> Self {
        Self {
            named: roster.names_clerks().then(|| roster.clerks().iter().copied().collect()),
            founders: roster.ids().iter().copied().collect(),
            committees: roster.committees().to_vec(),
            restart: None,
            continues: None,
        }
    }

    pub fn named(&self) -> Option<Vec<NodeId>> {
        self.named.as_ref().map(|named| named.iter().copied().collect())
    }

    pub fn committees(&self) -> &[Committee] {
        &self.committees
    }

    pub fn name(&mut self, ids: &[u16]) -> Result<(), String> {
        let named: BTreeSet<_> = ids.iter().map(|&id| NodeId(id)).collect();
        if named.len() != ids.len() || !(1..=MAX_CLERKS).contains(&ids.len()) {
            return Err(format!("a venue has 1 to {MAX_CLERKS} clerks, each named once"));
        }
        self.named = Some(named);
        Ok(())
    }

    pub fn restart(&mut self, end: TapeEnd, continues: Option<u32>) -> Result<(), String> {
        if let Some(from) = continues.filter(|&from| self.committees.iter().all(|it| it.from != from)) {
            return Err(format!("roster {from} began no committee, so no block can be of that one"));
        }
        (self.restart, self.continues) = (Some(end), continues);
        Ok(())
    }

    /// None unless the last roster of `target` restarts the tape, and these terms lack that.
    pub fn restart_to(&self, target: &Self) -> Option<Change> {
        let last = target.committees.last().filter(|it| !self.committees.contains(it))?;
        last.restart.map(|TapeEnd { next, parent }| Change::RestartTape {
            next,
            parent,
            committee: last.continues,
        })
    }

    /// None if `target` names no clerks, or only those of these that stay.
    pub fn change_to(&self, target: &Self, stays: impl Fn(NodeId) -> bool) -> Option<Change> {
        let staying = self.named.iter().flatten().filter(|&&id| stays(id));
        let named: Vec<_> = target.named.as_ref()?.iter().filter(|&&id| stays(id)).collect();
        let is_same = self.named.is_some() && named.iter().copied().eq(staying);
        (!is_same).then(|| Change::SetClerks { ids: named.iter().map(|id| id.0).collect() })
    }

    /// Call it once roster `number` has all its changes. `members` come in order of id.
    pub fn settle<'a>(
        &mut self,
        number: u32,
        members: impl Iterator<Item = &'a Member> + Clone,
        is_founding: bool,
    ) -> Result<(), String> {
        if is_founding || !members.clone().any(|it| self.founders.contains(&it.id)) {
            self.founders = members.clone().map(|it| it.id).collect();
        }
        let (pool, most) = self.named.as_ref().map_or((&self.founders, USUAL_CLERKS), |it| (it, MAX_CLERKS));
        let chosen = members.clone().filter(|it| pool.contains(&it.id)).take(most);
        let lacking =
            if self.named.is_some() { 0 } else { ENOUGH_CLERKS.saturating_sub(chosen.clone().count()) };
        let joiners = members.filter(|it| !pool.contains(&it.id)).take(lacking);
        let mut clerks: Vec<_> = chosen.chain(joiners).map(Clerk::from).collect();
        clerks.sort_by_key(|it| it.id);
        if let Some(named) = &mut self.named {
            *named = clerks.iter().map(|it| it.id).collect();
            if named.is_empty() {
                return Err("it removes the last clerk; name others in the same roster".into());
            }
        }
        let (restart, continues) = (self.restart.take(), self.continues.take());
        let is_new = restart.is_some() || self.committees.last().is_none_or(|it| it.clerks != clerks);
        if is_new && !clerks.is_empty() {
            self.committees.push(Committee { from: number, clerks, restart, continues });
        }
        Ok(())
    }
}
