//! What every node's thread may read during a step, and nothing may change until the step is over.

use evencast_netmodel::Network;
use evencast_world::Order;

use crate::costs::Costs;
use crate::treachery::Treachery;

pub(crate) struct World {
    pub network: Network,
    pub costs: Costs,
    pub treachery: Treachery,
    pub orders: Vec<Order>,
    /// Whether each member is registered at its host's own socket, as every honest one is.
    pub at_home: Vec<bool>,
    /// When measuring began. Luck counts time from here, since twin runs converge at different times.
    pub origin_ns: u64,
    pub notes_reads: bool,
    pub notes_acknowledgements: bool,
}
