//! Everything about a run that is fixed before it starts.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::anyhow;
use evencast_netmodel::{HostId, Map, Network};
use evencast_proto::crypto::SecretKey;
use evencast_types::{
    Member, NodeId, PrefixNote, PublicKey, Roster, Rules, TapeRules, WIRE_OF_INLETS, WireSwitch,
};
use rand::seq::{IndexedRandom, SliceRandom};

use crate::files::matrix::RttMatrix;
use crate::files::workload::Workload;
use crate::options::{MAX_NODES, RunOptions};
use crate::order::Order;
use crate::posts::PostSeat;
use crate::scenario::Scenario;
use crate::timeline::{Event, Habit, Phase};
use crate::traffic::{self, Stretch};
use crate::{derive, nanos, rng_for};

/// More than the links inside two cities add to a trunk.
const INSIDE_CITIES: Duration = Duration::from_millis(15);

#[derive(Clone, Debug)]
pub struct Venue {
    /// As it is before any event. It has a host for every member, joiners too.
    pub network: Network,
    /// Ids below this are members from the start. Joiners follow.
    pub founders: usize,
    /// By id, for everyone who is ever a member.
    pub colludes: Vec<bool>,
    pub names: Vec<String>,
    /// Each member's share of the flow.
    pub shares: Vec<f64>,
    /// The machine that runs each member, once [`Self::form_districts`] has been called.
    pub machines: Vec<u16>,
    /// In order of time. None is for a node that is killed or not a member at its time.
    pub orders: Vec<Order>,
    /// In order of time.
    pub events: Vec<Event>,
    /// What keeps happening before the timeline begins. Only the simulator plays these.
    pub habits: Vec<Habit>,
    /// Empty without a scenario.
    pub phases: Vec<Phase>,
    /// Each owner's together.
    pub posts: Vec<PostSeat>,
    /// Those that lend their own hosts, in order of id.
    pub lenders: Vec<NodeId>,
    pub duration_ns: u64,
    pub seed: u64,
    pub rules: Rules,
    /// Facts that the roster holds in place of the model's, since they have gone stale or were never true.
    pub misstated: Vec<PrefixNote>,
    /// What admission left of each subnet's facts, by its first address.
    pub admitted: BTreeMap<Ipv4Addr, PrefixNote>,
    pub(crate) options: RunOptions,
    /// Each attack that the scenario names, and where.
    pub(crate) attacks: Vec<(String, String)>,
    /// Public keys by id, as they are derived. Colluders draw up many rosters while they choose their seats.
    keys: Arc<[OnceLock<PublicKey>]>,
}

impl Venue {
    /// The same options always give the same venue.
    pub fn build(options: &RunOptions) -> anyhow::Result<Self> {
        options.check()?;
        let map = match &options.rtt_matrix {
            Some(path) => Arc::new(RttMatrix::read(path)?.into_map()),
            None => Map::built_in(),
        };
        let scenario = options.scenario.as_deref().map(Scenario::read).transpose()?;
        let mut venue = match &options.workload {
            Some(directory) => Self::from_workload(Workload::read(directory, &map)?, map, options),
            None => Self::drawn(map, options),
        };
        venue.thin_sites();
        venue.seat_lenders();
        venue.plan_posts();
        let mut stretches = vec![Stretch { from_ns: 0, to_ns: venue.duration_ns, per_s: options.rate }];
        if let Some(scenario) = &scenario {
            stretches = scenario.play(&mut venue)?;
        }
        venue.seat_posts();
        if options.workload.is_none() {
            let (senders, rng) = ((&venue.shares[..], venue.founders), &mut rng_for(options.seed, "orders"));
            let drawn = traffic::draw(options.flow, options.rate, &stretches, senders, rng)?;
            venue.orders.extend(drawn);
        }
        traffic::finish(&mut venue.orders, &venue.events, venue.founders, venue.colludes.len());
        // A matrix or a provider's detour may put hosts farther apart than the default rules would credit.
        let longest_ns = venue.longest_trunk_ns().max(venue.network.longest_crossing_ns());
        let farthest = Duration::from_nanos(longest_ns.into()) + INSIDE_CITIES;
        venue.rules.max_delay = venue.rules.max_delay.max(farthest);
        venue.rules.pinned_only = options.pin_subnets;
        venue.rules.max_orders_per_s = options.max_rate.unwrap_or(venue.rules.max_orders_per_s);
        if let Some(ms) = options.max_last_link {
            venue.rules.max_last_link = Duration::from_secs_f64(ms / 1e3);
        }
        Ok(venue)
    }

    fn drawn(map: Arc<Map>, options: &RunOptions) -> Self {
        let RunOptions { nodes, seed, .. } = *options;
        let mut ranked: Vec<_> = (0..nodes as u16).map(NodeId).collect();
        ranked.shuffle(&mut rng_for(seed, "flow"));
        // The busiest node is honest, since only honest publishers' orders are measured.
        let count = (nodes as f64 * options.colluders).round() as usize;
        let mut colludes = vec![false; nodes];
        for node in ranked[1..].choose_multiple(&mut rng_for(seed, "colluders"), count) {
            colludes[node.index()] = true;
        }
        Self {
            network: Network::generate(map, options.network_profile(), nodes, seed),
            founders: nodes,
            colludes,
            names: (0..nodes).map(default_name).collect(),
            shares: traffic::shares(options.flow, &ranked),
            orders: Vec::new(),
            machines: Vec::new(),
            events: Vec::new(),
            habits: Vec::new(),
            phases: Vec::new(),
            posts: Vec::new(),
            lenders: Vec::new(),
            duration_ns: nanos(options.seconds),
            seed,
            rules: Rules::default(),
            misstated: Vec::new(),
            admitted: BTreeMap::new(),
            options: options.clone(),
            attacks: Vec::new(),
            keys: vec![OnceLock::new(); MAX_NODES].into(),
        }
    }

    fn from_workload(workload: Workload, map: Arc<Map>, options: &RunOptions) -> Self {
        let Workload { names, colludes, subnets, orders } = workload;
        let mut shares = vec![0.0; names.len()];
        for order in &orders {
            shares[order.publisher.index()] += 1.0 / orders.len() as f64;
        }
        Self {
            network: Network::from_plans(map, options.network_profile(), subnets, options.seed),
            founders: names.len(),
            colludes,
            names,
            shares,
            duration_ns: orders.last().map_or(0, |order| order.at_ns + 1),
            orders,
            machines: Vec::new(),
            events: Vec::new(),
            habits: Vec::new(),
            phases: Vec::new(),
            posts: Vec::new(),
            lenders: Vec::new(),
            seed: options.seed,
            rules: Rules::default(),
            misstated: Vec::new(),
            admitted: BTreeMap::new(),
            options: options.clone(),
            attacks: Vec::new(),
            keys: vec![OnceLock::new(); MAX_NODES].into(),
        }
    }

    /// Everyone who is ever a member.
    pub fn ids(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.colludes.len() as u16).map(NodeId)
    }

    pub fn colluders(&self) -> Vec<NodeId> {
        self.ids().filter(|node| self.colludes[node.index()]).collect()
    }

    /// The founder with the largest share of the flow.
    pub fn busiest(&self) -> NodeId {
        let share = |node: &NodeId| self.shares[node.index()];
        let honest_first = |node: &NodeId| (!self.colludes[node.index()], std::cmp::Reverse(*node));
        let by_share = |a: &NodeId, b: &NodeId| {
            share(a).total_cmp(&share(b)).then_with(|| honest_first(a).cmp(&honest_first(b)))
        };
        self.ids().take(self.founders).max_by(by_share).expect("a venue has founders")
    }

    /// Anyone who knows the seed has this key, so it is for tests only.
    pub fn secret(&self, node: NodeId) -> SecretKey {
        SecretKey::from_bytes(derive(self.seed, &format!("key {node}")))
    }

    /// With the address that its host has now, so after any change of seat.
    pub fn member(&self, node: NodeId) -> Member {
        Member {
            id: node,
            name: self.names[node.index()].clone(),
            keys: vec![*self.keys[node.index()].get_or_init(|| self.secret(node).public())],
            address: self.network.host(node.into()).socket(),
            gateway: Some(self.network.subnet_of(node.into()).gateway),
        }
    }

    /// The founders.
    pub fn roster(&self) -> Roster {
        self.roster_of(self.ids().take(self.founders).map(|node| self.member(node)))
    }

    /// With the facts that the options ask for.
    ///
    /// # Panics
    /// If two members have the same id, key or address.
    pub fn roster_of(&self, members: impl IntoIterator<Item = Member>) -> Roster {
        let members: Vec<_> = members.into_iter().collect();
        let mut notes = self.facts_on(&members);
        for note in &mut notes {
            if let Some(misstated) = self.misstated.iter().rfind(|it| it.prefix == note.prefix) {
                note.clone_from(misstated);
            }
            if self.options.wire < WIRE_OF_INLETS {
                note.inlets.clear();
            }
        }
        let auction = Duration::from_millis(self.options.auction_ms.into());
        Roster::new("testbed".into(), derive(self.seed, "roster"), self.rules, members, notes)
            .expect("members are distinct")
            .with_tape(TapeRules { auction, ..TapeRules::default() })
            .with_wire(WireSwitch::new(self.options.wire, 0).expect("the options allow no earlier wire"))
            .with_lenders(&self.lenders)
    }

    /// Fails with the scenario's line if `check` refuses an attack that it names.
    pub fn check_attacks<T, E: Display>(&self, check: impl Fn(&str) -> Result<T, E>) -> anyhow::Result<()> {
        self.attacks
            .iter()
            .try_for_each(|(name, place)| check(name).map(drop).map_err(|error| anyhow!("{place}: {error}")))
    }

    /// The options and the network's values, as a report prints them.
    pub fn parameters(&self) -> Vec<(String, String)> {
        let options = &self.options;
        let (colluders, joiners) = (self.colluders().len(), self.colludes.len() - self.founders);
        let flow = match &options.workload {
            Some(directory) => format!("from {}", directory.display()),
            None => format!("{} orders/s, {}", options.rate, options.flow),
        };
        let values = [
            ("nodes", Some(self.founders.to_string())),
            ("joiners", (joiners > 0).then(|| joiners.to_string())),
            ("colluders", Some(colluders.to_string())),
            ("attack", options.attack.clone()),
            ("estimator", Some(options.estimator.to_string())),
            ("flow", Some(flow)),
            ("most from one member", options.max_rate.map(|rate| format!("{rate} orders/s"))),
            ("seconds", Some((self.duration_ns as f64 / 1e9).to_string())),
            ("last links vouched for", Some(options.vouch.to_string())),
            ("most credit for another last link", options.max_last_link.map(|ms| format!("{ms} ms"))),
            ("auctions", (options.auction_ms > 0).then(|| format!("every {} ms", options.auction_ms))),
            ("pinned subnets", options.pin_subnets.then(|| "all".into())),
            (
                "districts",
                (options.districts > 1)
                    .then(|| format!("{}, {} ms apart", options.districts, options.district_gap)),
            ),
            (
                "posts of each busy publisher",
                self.posts.len().checked_div(self.owners().len()).map(|it| it.to_string()),
            ),
            ("lenders with no posts", (options.lenders > 0).then(|| self.lenders.len().to_string())),
            ("seed", Some(self.seed.to_string())),
            ("scenario", options.scenario.as_ref().map(|path| path.display().to_string())),
        ];
        let given = values.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?)));
        given.chain(self.network.parameters()).collect()
    }

    pub(crate) fn cities(&self) -> Vec<evencast_netmodel::CityId> {
        let cities: BTreeSet<_> = self.ids().map(|node| self.network.city_of(HostId::from(node))).collect();
        cities.into_iter().collect()
    }

    pub(crate) fn longest_trunk_ns(&self) -> u32 {
        let (cities, map) = (self.cities(), self.network.map());
        cities.iter().flat_map(|&a| cities.iter().map(move |&b| map.one_way_ns(a, b))).max().unwrap_or(0)
    }
}

pub(crate) fn default_name(id: usize) -> String {
    format!("node{id}")
}
