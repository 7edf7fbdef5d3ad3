//! What a lab plays. Every process of the lab builds the same cast from the same script.

use evencast_colluders::Coalition;
use evencast_measure::Variant;
use evencast_types::{Member, NodeId, Roster};
use evencast_world::{RunOptions, Venue};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Script {
    pub options: RunOptions,
    pub variant: Variant,
}

/// The venue, and the coalition if it attacks in this run.
pub struct Cast {
    pub venue: Venue,
    pub coalition: Option<Coalition>,
}

impl Script {
    /// One run, in which the colluders attack if the options say so.
    pub fn single(options: RunOptions) -> Self {
        Self { options, variant: Variant::Attacked }
    }

    pub fn cast(&self) -> anyhow::Result<Cast> {
        let (venue, coalition) = evencast_colluders::cast(&self.options, self.variant)?;
        Ok(Cast { venue, coalition })
    }
}

impl Cast {
    /// Differs between machines that would not play the same run, such as for files of the same name.
    pub fn fingerprint(&self) -> u64 {
        let (venue, busiest) = (&self.venue, self.venue.busiest());
        let hosts = venue.ids().map(|node| venue.network.one_way_ns(busiest.into(), node.into()));
        let orders = venue.orders.iter().map(|order| order.at_ns ^ u64::from(order.publisher.0));
        hosts
            .chain(orders)
            .chain(venue.events.iter().map(|event| event.at_ns))
            .fold(0, evencast_netmodel::mix)
    }

    pub fn member(&self, node: NodeId) -> Member {
        let member = self.venue.member(node);
        match &self.coalition {
            Some(coalition) => coalition.register(member),
            None => member,
        }
    }

    pub fn roster(&self, members: impl IntoIterator<Item = NodeId>) -> Roster {
        self.venue.roster_of(members.into_iter().map(|node| self.member(node)))
    }
}
