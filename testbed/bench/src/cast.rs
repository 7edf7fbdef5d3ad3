//! The venue around the subject: who it is, and how far away each peer is.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use evencast_netmodel::HostId;
use evencast_proto::batch::Batch;
use evencast_types::{NodeId, Roster};
use evencast_world::{RunOptions, Venue};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::{Options, Role};

/// Under load, before anything is measured.
pub const WARM_UP: Duration = Duration::from_secs(2);
pub const LINK_MBIT_S: u32 = 25_000;
const COLLUDING_PERCENT: usize = 15;

/// Several real daemons in one venue.
pub struct Ensemble {
    pub real: Vec<NodeId>,
    /// They send their batches to the clerks alone.
    pub withholders: Vec<NodeId>,
    /// By id, as the script has signed them.
    pub chains: RwLock<Vec<Vec<Batch>>>,
}

impl Ensemble {
    /// How long after its instant the played members have a batch of this publisher's.
    pub fn delay_of(&self, publisher: NodeId) -> Duration {
        Duration::from_millis(if self.withholders.contains(&publisher) { 500 } else { 0 })
    }
}

pub struct Cast {
    pub venue: Arc<Venue>,
    pub ensemble: Option<Arc<Ensemble>>,
    pub roster: Roster,
    pub subject: NodeId,
    /// From the subject, by id.
    pub one_way_ns: Vec<u64>,
    /// By id: the first member in the same city.
    pub locality: Vec<NodeId>,
    /// The peers in the largest metro. All are given one distance, the worst case for a sender.
    pub crowd: Vec<NodeId>,
    /// The subject's peers, the nearest first.
    pub nearest: Vec<NodeId>,
    /// In order of id. They neither publish nor relay. There are none without `--hostile`.
    pub colluders: Vec<NodeId>,
    /// On the orders' clock.
    pub measured_ns: Range<u64>,
}

impl Cast {
    pub fn draw(options: &Options, role: Role, rate: u32) -> anyhow::Result<Self> {
        let length = WARM_UP + Duration::from_secs(options.seconds.into());
        let mut venue = Venue::build(&RunOptions {
            nodes: options.nodes.into(),
            rate: rate.into(),
            seconds: length.as_secs_f64(),
            seed: options.seed,
            colluders: 0.0,
            flow: role.flow(),
            wire: options.wire,
            ..RunOptions::default()
        })?;
        let subject = if role == Role::Busiest { venue.busiest() } else { most_average(&venue) };

        let colluders =
            if options.hostile.is_empty() { Vec::new() } else { draw_colluders(&mut venue, subject) };

        let honest = venue.ids().filter(|id| *id != subject && colluders.binary_search(id).is_err());
        let clerks = match options.clerks {
            count @ 1.. if role != Role::Clerk => {
                honest.choose_multiple(&mut ChaCha8Rng::seed_from_u64(venue.seed), count.into())
            }
            _ => vec![subject],
        };
        let roster = venue.roster().with_clerks(&clerks);
        Ok(Self { colluders, ..Self::around(venue.into(), roster, subject, length) })
    }

    /// Only played members are then among the nearest.
    pub fn among(mut self, ensemble: Arc<Ensemble>) -> Self {
        self.nearest.retain(|id| !ensemble.real.contains(id));
        Self { ensemble: Some(ensemble), ..self }
    }

    pub fn around(venue: Arc<Venue>, roster: Roster, subject: NodeId, length: Duration) -> Self {
        let network = &venue.network;
        let city = |id: NodeId| network.city_of(HostId::from(id)).index();
        let mut by_city: Vec<_> = venue.ids().collect();
        by_city.sort_by_key(|&id| city(id));
        let cities = || by_city.chunk_by(|&a, &b| city(a) == city(b));
        let mut locality = vec![subject; by_city.len()];
        for members in cities() {
            members.iter().for_each(|id| locality[id.index()] = members[0]);
        }
        let metro = cities().min_by_key(|members| Reverse(members.len())).unwrap_or_default();
        let crowd: Vec<_> = metro.iter().copied().filter(|&id| id != subject).collect();

        let mut one_way_ns: Vec<_> =
            venue.ids().map(|id| network.one_way_ns(subject.into(), id.into())).collect();
        let crowd_ns = crowd.iter().map(|id| one_way_ns[id.index()]).sum::<u64>() / crowd.len().max(1) as u64;
        crowd.iter().for_each(|id| one_way_ns[id.index()] = crowd_ns);
        let mut nearest: Vec<_> = venue.ids().filter(|&id| id != subject).collect();
        nearest.sort_by_key(|id| one_way_ns[id.index()]);

        let measured_ns = WARM_UP.as_nanos() as u64..length.as_nanos() as u64;
        let (colluders, ensemble) = (Vec::new(), None);
        Self {
            roster,
            venue,
            ensemble,
            subject,
            one_way_ns,
            locality,
            crowd,
            nearest,
            colluders,
            measured_ns,
        }
    }

    pub fn is_colluder(&self, id: NodeId) -> bool {
        self.colluders.binary_search(&id).is_ok()
    }

    pub fn round_trip(&self, peer: NodeId) -> Duration {
        Duration::from_nanos(2 * self.one_way_ns[peer.index()])
    }
}

fn most_average(venue: &Venue) -> NodeId {
    let mut orders = vec![0_usize; venue.founders];
    venue.orders.iter().for_each(|order| orders[order.publisher.index()] += 1);
    let mean = venue.orders.len().div_ceil(orders.len());
    venue.ids().min_by_key(|id| orders[id.index()].abs_diff(mean)).expect("a venue has members")
}

/// Their orders go to honest peers, so the load stays the same.
fn draw_colluders(venue: &mut Venue, subject: NodeId) -> Vec<NodeId> {
    let (rng, busiest) = (&mut ChaCha8Rng::seed_from_u64(venue.seed), venue.busiest());
    let peers = venue.ids().filter(|&id| id != subject && id != busiest);
    let mut colluders = peers.clone().choose_multiple(rng, venue.founders * COLLUDING_PERCENT / 100);
    colluders.sort_unstable();
    let honest = peers.filter(|id| colluders.binary_search(id).is_err());
    let heirs = honest.choose_multiple(rng, colluders.len());
    for order in &mut venue.orders {
        order.publisher =
            colluders.binary_search(&order.publisher).map_or(order.publisher, |place| heirs[place]);
    }
    colluders
}
