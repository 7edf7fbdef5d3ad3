//! Attacks on borrowed posts. Colluders pool the shares that reach them, and some lenders are on their side.

use std::collections::BTreeMap;

use evencast_netmodel::HostId;
use evencast_proto::BurstId;
use evencast_proto::crypto::Suite;
use evencast_proto::wire::{Frame, Share};
use evencast_types::NodeId;
use evencast_world::Venue;

use crate::machine::Machine;
use crate::outbox::Step;
use crate::post::Content;

/// A share that comes from farther away is no news.
const POOL_WITHIN_NS: u64 = 5_000_000;

#[derive(Default)]
pub(crate) struct Treachery {
    /// One colluder in each city, which the others pass their shares to.
    captains: Vec<HostId>,
    traitors: Vec<NodeId>,
}

impl Treachery {
    pub fn new(venue: &Venue, is_attacked: bool) -> Self {
        if !is_attacked {
            return Self::default();
        }
        let colluders = venue.ids().filter(|id| venue.colludes[id.index()]).map(HostId::from);
        let by_city: BTreeMap<_, _> = colluders.map(|host| (venue.network.city_of(host), host)).collect();
        Self { captains: by_city.into_values().collect(), traitors: venue.traitors() }
    }

    pub fn withholds(&self, from: NodeId, burst: BurstId) -> bool {
        burst == BurstId::SHARES && self.traitors.contains(&from)
    }

    /// `frames` are leaving a borrower. A traitor's share goes straight onto the private line.
    pub fn leak<S: Suite>(&self, to: NodeId, frames: &[u8], machine: &mut Machine, step: &mut Step<S>) {
        if self.traitors.contains(&to)
            && let Some(Frame::Hold { share, .. }) = Frame::decode(&mut &frames[..])
        {
            let shares = [Share { publisher: machine.id(), share }];
            self.pass_on(&shares, machine.core_ns(), u64::MAX, machine, step);
        }
    }

    /// `frames` have reached a colluder.
    pub fn pool<S: Suite>(&self, at_ns: u64, frames: &[u8], machine: &mut Machine, step: &mut Step<S>) {
        if let Some(Frame::Shares { shares }) = Frame::decode(&mut &frames[..]) {
            self.pass_on(&shares, at_ns, POOL_WITHIN_NS, machine, step);
        }
    }

    fn pass_on<S: Suite>(
        &self,
        shares: &[Share],
        at_ns: u64,
        most_ns: u64,
        machine: &mut Machine,
        step: &mut Step<S>,
    ) {
        let here = HostId::from(machine.id());
        for &captain in self.captains.iter().filter(|&&captain| captain != here) {
            let line_ns = step.world.network.private_line_ns(here, captain);
            if line_ns <= most_ns {
                step.post(&mut machine.origin, captain.0, at_ns + line_ns, Content::Shares(shares.into()));
            }
        }
    }
}
