//! What is allowed in a roster, but is the way in which a signer would be tricked.

use std::collections::HashMap;

use evencast_types::{Ending, KeySpan, NodeId};

use crate::amendment::Amendment;
use crate::chain::Chain;
use crate::change::Change;

impl Chain {
    /// One sentence for each member that the amendment would leave with no credit for its distance, for want of a site.
    pub fn made_late(&self, amendment: &Amendment) -> Vec<String> {
        let Ok(terms) = self.preview(amendment) else { return Vec::new() };
        let (old, new) = (self.terms().roster(), terms.roster());
        let was_late = |id| !self.is_draft() && old.member(id).is_some() && old.bars(id);
        let late = new.members().filter(|it| new.bars(it.id) && !was_late(it.id));
        late.map(|it| {
            format!("{:?} has no subnet or anchor, so it would be late by its whole distance", it.name)
        })
        .collect()
    }

    /// Members that are [made late](Self::made_late), keys that come back after their end, former and second keys in a founding, and
    /// names that could be taken for another member's.
    pub fn suspicions(&self, amendment: &Amendment) -> Vec<String> {
        let (founders, roster) = (self.founding().roster(), self.terms().roster());
        let founders = founders.members().filter(|_| !self.is_draft()).map(|it| (it.id.0, &it.name));
        let admitted = self.amendments().iter().flat_map(|it| &it.change).filter_map(admission);
        let mut names: HashMap<_, _> = founders.chain(admitted).map(|it| (outline(it.1), it)).collect();
        // The amendment itself may end a key, and bring it back under another id.
        let after = self.preview(amendment).map_or_else(|_| roster.clone(), |terms| terms.roster());
        let ended: HashMap<_, _> =
            after.all_key_spans().iter().filter(|it| it.end.is_some()).map(|it| (it.key, it)).collect();

        let (changes, mut found) = (self.under_review(amendment).change, self.made_late(amendment));
        for KeySpan { member, key, .. } in
            roster.all_key_spans().iter().filter(|it| self.is_draft() && it.end.is_some())
        {
            found.push(format!("the founding lists {key} as a former key of node {member}; ask that member"));
        }
        for member in roster.members().filter(|it| self.is_draft() && it.keys.len() > 1) {
            let (id, key) = (member.id, member.keys[1]);
            found.push(format!("the founding lists {key} as a second key of node {id}; ask that member"));
        }
        let earlier_signers = self.amendments().iter().flat_map(|it| &it.change).filter_map(|it| match it {
            Change::SetSigners { signers } => Some(signers),
            _ => None,
        });
        let earlier_signers = Vec::from_iter(earlier_signers.chain([self.founding().signers()]));
        for key in self.new_signers(amendment).iter().filter(|_| !self.is_draft()) {
            if earlier_signers.iter().any(|it| it.keys.contains(key)) {
                found.push(format!("the key {key} was a signer's, and an earlier roster expelled it"));
            }
        }
        for change in &changes {
            let is_older = |span: &&&KeySpan| span.from < amendment.number;
            found.extend(change.new_key().and_then(|key| came_back(ended.get(&key).filter(is_older)?)));
            if let Some((id, name)) = admission(change)
                && let Some((other, like)) = names.insert(outline(name), (id, name))
            {
                let is_gone = after.retired_ids().contains(&NodeId(other));
                let whose = format!("node {other}{}", if is_gone { ", which was removed" } else { "" });
                let (name, like) = (name.escape_default(), like.escape_default());
                found.push(format!(
                    "the name \"{name}\" of node {id} looks like \"{like}\", the name of {whose}"
                ));
            }
        }
        found
    }
}

fn admission(change: &Change) -> Option<(u16, &String)> {
    match change {
        Change::Admit { id, name, .. } => Some((*id, name)),
        _ => None,
    }
}

fn came_back(&KeySpan { member, key, end, .. }: &KeySpan) -> Option<String> {
    let what = match end?.cause {
        Ending::Removed => "expelled",
        Ending::Replaced | Ending::Rotated => "retired",
    };
    Some(format!("the key {key} was node {member}'s, and roster {} {what} it", end?.roster))
}

/// What is left of a name once case, accents, punctuation and the choice among look-alike letters are gone.
fn outline(name: &str) -> String {
    let skeleton: String = unicode_security::skeleton(name).flat_map(char::to_lowercase).collect();
    // A capital I looks like an l, and a small one must match its capital.
    let letters = unicode_security::skeleton(&skeleton).map(|it| if it == 'i' { 'l' } else { it });
    letters.filter(|it| it.is_alphanumeric()).collect()
}
