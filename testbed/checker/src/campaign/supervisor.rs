//! Plays the part of a service manager in the lab, and tells a daemon's crash from its rightful exit.

use std::collections::BTreeSet;

use evencast_lab::Lab;
use evencast_types::NodeId;
use evencast_world::{Action, Disk, PostFault};

use super::plan::RosterChange;

#[derive(Default)]
pub struct Supervisor {
    killed: BTreeSet<NodeId>,
    /// Out of the roster at present.
    outsiders: BTreeSet<NodeId>,
    /// Posts whose present start fell while their owner was out. Such a post must say that it has no owner, and exit.
    orphans: BTreeSet<usize>,
}

impl Supervisor {
    pub fn follow_roster(&mut self, lab: &Lab, node: NodeId, change: RosterChange) {
        let is_out = matches!(change, RosterChange::Omit | RosterChange::Remove);
        if is_out || change == RosterChange::Join {
            list(&mut self.outsiders, node, is_out);
        }
        // One of its posts may be reading the roster at this moment.
        let posts = lab.venue().posts.iter().enumerate();
        let running = posts.filter(|(_, post)| is_out && post.owner == node && lab.is_running(post.id()));
        self.orphans.extend(running.map(|(post, _)| post));
    }

    pub fn apply(&mut self, lab: &mut Lab, action: &Action) -> anyhow::Result<()> {
        lab.apply(action)?;
        match *action {
            Action::Kill(node) => list(&mut self.killed, node, true),
            Action::Restart { node, .. } => list(&mut self.killed, node, false),
            Action::Post { post, fault: PostFault::Kill } => list(&mut self.orphans, post, false),
            Action::Post { post, fault: PostFault::Start } => {
                list(&mut self.orphans, post, self.outsiders.contains(&lab.venue().posts[post].owner));
            }
            _ => {}
        }
        Ok(())
    }

    /// Starts every node that has stopped by itself, and returns the last words of those that had no cause to.
    pub fn revive(&mut self, lab: &mut Lab) -> anyhow::Result<Vec<String>> {
        let mut crashes: Vec<_> = std::iter::from_fn(|| Some(lab.check().err()?.to_string())).collect();
        for post in self.orphans.clone() {
            let (host, owner) = (lab.venue().posts[post].id(), lab.venue().posts[post].owner);
            let last_words = format!("the post's owner \"node{owner}\" is no member");
            crashes.retain(|crash| !(has_exited(crash, host) && crash.trim_end().ends_with(&last_words)));
            // Its owner has joined, so now it must stay up.
            if !lab.is_running(host) && !self.outsiders.contains(&owner) {
                self.apply(lab, &Action::Post { post, fault: PostFault::Start })?;
            }
        }
        for node in lab.venue().ids() {
            if !lab.is_running(node) && !self.killed.contains(&node) {
                self.apply(lab, &Action::Restart { node, disk: Disk::Kept })?;
            }
        }
        Ok(crashes)
    }
}

fn has_exited(crash: &str, host: NodeId) -> bool {
    crash.starts_with(&format!("node {host} stopped by itself (exit status: 1)"))
}

fn list<T: Ord>(set: &mut BTreeSet<T>, item: T, is_listed: bool) {
    if is_listed {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
