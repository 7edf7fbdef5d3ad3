//! What the test network may swap in a daemon.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_estimator::Distances;
use evencast_proto::{Burst, Production, RoutePolicy, WireCosts};
use evencast_sys::host::checks::subnet_of;
use evencast_types::{Instant, NodeId, Roster};

pub type OnBurst = Box<dyn FnMut(&mut Burst<Production>) + Send>;

pub struct EstimatorSetup {
    pub me: NodeId,
    pub roster: Arc<Roster>,
    pub seed: [u8; 32],
    /// What the estimator saved in the last run.
    pub saved: Option<Vec<u8>>,
    pub now: Instant,
}

/// What the testbed may swap in a daemon. No config or option reaches any of it but `founds`.
pub struct Parts {
    /// Stands for a permit to make the first block, and to take the first signers.
    pub founds: bool,
    pub estimator: Box<dyn FnOnce(EstimatorSetup) -> Box<dyn Estimator> + Send>,
    #[cfg(feature = "testbed")]
    pub conduct: Option<Box<dyn evencast_proto::Conduct<Production>>>,
    /// Lets a tap with the node's key open its sessions.
    #[cfg(feature = "testbed")]
    pub is_tapped: bool,
    /// The release that it stands in for.
    #[cfg(feature = "testbed")]
    pub release: evencast_proto::wire::Release,
    /// Shown each burst on its way to the sending threads, and may change it.
    pub on_burst: Option<OnBurst>,
    /// Whether every member's key gets its table at the start. Thousands of nodes on one machine lack the memory.
    pub prepares_keys: bool,
    pub route: RoutePolicy,
    /// In place of what the node expects of this host, its number of sending threads included.
    pub costs: Option<WireCosts>,
    /// How long before a copy is due its thread stops sleeping, for nodes that share their cores.
    pub spin: Option<Duration>,
    /// Added to every reading of the wall clock.
    pub wall_step_ns: Option<Arc<AtomicI64>>,
    /// In place of the time daemon's bound on the wall clock's error.
    pub clock_error: Option<Duration>,
    /// In place of a fresh seed for the estimator. No key or nonce comes from it.
    pub dice: Option<[u8; 32]>,
}

impl Parts {
    pub fn production() -> Self {
        Self::with_estimator(|EstimatorSetup { me, roster, seed, saved, now }| {
            let subnet = roster.member(me).and_then(|it| subnet_of(*it.address.ip()).ok()?);
            let mut distances = Distances::new(me, roster, seed, saved.as_deref(), now);
            subnet.into_iter().for_each(|subnet| distances.set_own_subnet(now, subnet));
            Box::new(distances)
        })
    }

    /// As in production, but for the estimator.
    pub fn with_estimator(make: impl FnOnce(EstimatorSetup) -> Box<dyn Estimator> + Send + 'static) -> Self {
        let (route, costs, spin, wall_step_ns, clock_error) = Default::default();
        Self {
            founds: false,
            estimator: Box::new(make),
            #[cfg(feature = "testbed")]
            conduct: None,
            #[cfg(feature = "testbed")]
            is_tapped: false,
            #[cfg(feature = "testbed")]
            release: evencast_proto::wire::Release::THIS,
            on_burst: None,
            prepares_keys: true,
            route,
            costs,
            spin,
            wall_step_ns,
            clock_error,
            dice: None,
        }
    }
}
