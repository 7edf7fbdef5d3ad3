//! The tape as the simulated nodes meet it: the venue-wide hold, and the notices that go to the clerks.

use std::time::Duration;

use evencast_proto::TapeNews;
use evencast_proto::crypto::Suite;
use evencast_replica::Claims;
use evencast_types::{NodeId, Now};

use crate::simulation::Simulation;

impl<S: Suite> Simulation<S> {
    /// Reckons the venue's reach as a clerk does, and gives it to every node at once. No tape runs during the warm-up,
    /// so the start costs nothing more.
    pub fn agree_tape_terms(&mut self) {
        let mut claims = Claims::default();
        for node in self.nodes() {
            let reach = self.change_host(node, |host, _| host.process_mut().map(|it| it.core.own_reach()));
            reach.into_iter().for_each(|reach| claims.handle_claim(node, reach));
        }
        self.reach = Some(claims.venue_reach(&self.roster));
        self.hand_out_tape_terms();
    }

    pub(crate) fn hand_out_tape_terms(&mut self) {
        let Some(reach) = self.reach else { return };
        self.change_hosts(|host, _| host.process_mut().into_iter().for_each(|it| hold(&mut it.core, reach)));
    }

    /// The notices that have come to a clerk since the last call. Only the first few thousand wait.
    pub fn take_tape_news(&mut self, node: NodeId) -> Vec<(Now, TapeNews)> {
        self.change_host(node, |host, _| {
            host.process_mut()
                .map_or_else(Vec::new, |it| std::iter::from_fn(|| it.core.poll_tape()).collect())
        })
    }
}

pub(crate) fn hold<S: Suite>(core: &mut evencast_proto::Core<S, crate::Disk>, reach: Duration) {
    core.set_tape_terms(core.roster().clerks().to_vec(), reach);
}
