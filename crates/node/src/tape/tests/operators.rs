//! What the signers and the members' operators do, by the manual.

use evencast_roster::{Change, Rotation};
use evencast_types::NodeId;
use rand::Rng;

use super::host::{Conduct, Host};
use super::signers;
use super::venue::Venue;

impl Venue {
    /// One running member is given the roster, and passes it on.
    pub fn enact(&mut self, change: Change) {
        self.roster = signers::amend(&mut self.chain, vec![change.clone()]);
        self.say(format!("roster {} {change}; clerks {:?}", self.roster.number(), self.roster.clerks()));
        for host in self
            .hosts
            .iter_mut()
            .filter(|it| !it.is_listed_in(&self.roster) && it.conduct != Conduct::Twin(1))
        {
            host.conduct = Conduct::Unaware;
        }
        let first = self.running().next().map_or(self.members()[0], |it| it.0);
        self.hosts[first].roster = self.roster.clone();
    }

    /// Returns its host, which is down.
    pub fn admit(&mut self) -> usize {
        let id = self.hosts.iter().map(|it| it.id.0 + 1).max().expect("a venue has a founder");
        self.enact(signers::admission(id));
        self.hosts.push(Host::new(NodeId(id), signers::key(id.into()), self.roster.clone()));
        self.hosts.len() - 1
    }

    pub fn name_clerks(&mut self, hosts: &[usize]) {
        self.enact(Change::SetClerks { ids: hosts.iter().map(|&at| self.hosts[at].id.0).collect() });
    }

    pub fn remove(&mut self, at: usize) {
        self.enact(Change::Remove { id: self.hosts[at].id.0 });
    }

    /// Returns a second host with the same key and a copy of the disk, which is down.
    pub fn copy(&mut self, at: usize) -> usize {
        let old = &self.hosts[at];
        let mut new = Host::new(old.id, old.key.clone(), old.roster.clone());
        new.restore(&old.back_up());
        self.hosts.push(new);
        self.hosts.len() - 1
    }

    /// The old key's node runs on, beside the new one's.
    pub fn revoke(&mut self, at: usize) {
        let (new, key) = (self.copy(at), signers::key(self.rng.random()));
        self.hosts[new].key = key.clone();
        self.enact(Change::ReplaceKey { id: self.hosts[at].id.0, key: key.public().into() });
        self.hosts[new].roster = self.roster.clone();
        self.start(new);
    }

    pub fn rotate(&mut self, at: usize) {
        let (id, founding, new) =
            (self.hosts[at].id, self.chain.founding_digest(), signers::key(self.rng.random()));
        let old = self.hosts[at].key.clone();
        self.enact(Change::Rotate { rotation: Rotation::begin(founding, id, &old, &new) });
        self.run(500);
        (self.hosts[at].key, self.hosts[at].roster) = (new.clone(), self.roster.clone());
        self.start(at);
        self.enact(Change::Rotate { rotation: Rotation::finish(founding, id, old.public(), &new) });
    }

    /// If a node asks for it, restarts the tape at the highest block that any names.
    pub fn restart_as_advised(&mut self) -> bool {
        let statuses = self.running().map(|(_, it)| it.desk.status.load_full());
        let is_still = self.running().all(|(_, it)| it.reader.is_still(self.now().mono));
        let Some(advice) = statuses.filter(|it| it.needs_restart && is_still).max_by_key(|it| it.next) else {
            return false;
        };
        let parent = hex::decode(&advice.hash).unwrap().try_into().unwrap();
        self.enact(Change::RestartTape { next: advice.next, parent, committee: advice.committee });
        self.shown.split_off(&advice.next);
        self.run(2000);
        true
    }
}
