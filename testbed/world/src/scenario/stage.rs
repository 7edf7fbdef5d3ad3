//! Plays a scenario's cues in order of time, so that each is resolved against the state that it will meet.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, bail, ensure};
use evencast_netmodel::{Behaviour, Change, CityId, Network, Place, RouterId, Weather};
use evencast_types::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::nodes::Nodes;
use super::verb::{Crash, DiskFate, RouterTraits, Verb};
use crate::options::MAX_NODES;
use crate::timeline::{Action, Disk, Event};
use crate::traffic::{self, Stretch};
use crate::venue::{Venue, default_name};
use crate::{nanos, rng_for};

const MAX_EVENTS: usize = 1_000_000;
const MINUTE_NS: f64 = 60e9;
/// Ten years.
const LONGEST_CLOCK_STEP_S: f64 = 3.2e8;

/// One occurrence of an event in the file.
pub(super) struct Cue {
    pub at_ns: u64,
    pub for_ns: Option<u64>,
    pub phase_end_ns: u64,
    pub verb: Verb,
    pub place: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Paused,
    Killed,
    Left,
}

impl State {
    pub fn is_member(self) -> bool {
        self != Self::Left
    }

    fn is_running(self) -> bool {
        self == Self::Running
    }

    fn has_process(self) -> bool {
        matches!(self, Self::Running | Self::Paused)
    }
}

/// One value of the weather, so that undoing it leaves the others as they have become.
#[derive(Clone, Copy)]
enum Element {
    Loss(f64),
    Reorder(f64),
    Duplicate(f64),
    Jitter(u32),
}

enum Step {
    Cue(Cue),
    Act(Action),
    Weather(Element),
    ChurnRoute,
    ChurnNode,
}

pub(super) struct Stage<'a> {
    pub venue: &'a mut Venue,
    /// As the events so far have left it.
    pub network: Network,
    pub rng: ChaCha8Rng,
    /// Routes that have changed, or been prepared to.
    pub touched: BTreeSet<Place>,
    pub cities: Vec<CityId>,
    pub longest_trunk_ns: u32,
    states: Vec<State>,
    attack: Option<String>,
    /// The flow of a node that churn has taken, and not yet replaced.
    vacant_share: Option<f64>,
    now_ns: u64,
    /// By time, then in the order of asking.
    agenda: BTreeMap<(u64, usize), Step>,
    asked: usize,
}

impl<'a> Stage<'a> {
    pub fn new(venue: &'a mut Venue) -> Self {
        Self {
            network: venue.network.clone(),
            rng: rng_for(venue.seed, "scenario"),
            touched: BTreeSet::new(),
            cities: venue.cities(),
            longest_trunk_ns: venue.longest_trunk_ns(),
            states: vec![State::Running; venue.founders],
            attack: venue.options.attack.clone(),
            vacant_share: None,
            now_ns: 0,
            agenda: BTreeMap::new(),
            asked: 0,
            venue,
        }
    }

    pub fn run(mut self, cues: Vec<Cue>) -> anyhow::Result<()> {
        // An event that ends is undone before one that starts at the same time.
        for (cue, order) in cues.into_iter().zip(usize::MAX / 2..) {
            self.agenda.insert((cue.at_ns, order), Step::Cue(cue));
        }
        while let Some(((at_ns, _), step)) = self.agenda.pop_first() {
            self.now_ns = at_ns;
            match step {
                Step::Cue(cue) => self.cue(&cue).map_err(|cause| anyhow!("{}: {cause}", cue.place))?,
                Step::Act(action) => self.act(action),
                Step::Weather(element) => drop(self.set_weather(element)),
                Step::ChurnRoute => {
                    if let Some((place, detour)) = self.churned_route()? {
                        self.change(Change::Route { place, detour });
                    }
                }
                Step::ChurnNode => self.churn_node()?,
            }
            ensure!(self.venue.events.len() <= MAX_EVENTS, "the scenario comes to over {MAX_EVENTS} changes");
        }
        Ok(())
    }

    /// What would come after the end is left out.
    fn plan(&mut self, at_ns: u64, step: Step) {
        if at_ns < self.venue.duration_ns {
            self.asked += 1;
            self.agenda.insert((at_ns, self.asked), step);
        }
    }

    fn cue(&mut self, cue: &Cue) -> anyhow::Result<()> {
        let until_ns = cue.for_ns.map_or(cue.phase_end_ns, |for_ns| cue.at_ns + for_ns);
        match &cue.verb {
            Verb::Churn { routes, nodes } => return self.plan_churn(routes.0, nodes.0, until_ns),
            Verb::Burst { nodes, load } => {
                let senders = self.choose(nodes, State::is_running)?;
                let (to_ns, per_s) = (until_ns.min(self.venue.duration_ns), load.0 * self.venue.options.rate);
                let stretch = Stretch { from_ns: cue.at_ns, to_ns, per_s };
                return traffic::add_burst(&mut self.venue.orders, stretch, &senders, &mut self.rng);
            }
            _ => {}
        }
        let undo = self.perform(cue)?;
        match (cue.for_ns, undo) {
            (Some(_), None) => bail!("this event has nothing to undo, so it takes no for_s"),
            (Some(for_ns), Some(undo)) => {
                undo.into_iter().for_each(|step| self.plan(cue.at_ns + for_ns, step))
            }
            (None, _) => {}
        }
        Ok(())
    }

    /// Returns the steps that undo it, unless it is of a kind that cannot be undone.
    fn perform(&mut self, cue: &Cue) -> anyhow::Result<Option<Vec<Step>>> {
        let network = Action::Network;
        let pairs: Vec<(Action, Action)> = match &cue.verb {
            Verb::Loss { share, nodes: None } => return Ok(self.weather(Element::Loss(share.0))),
            Verb::Reorder { share } => return Ok(self.weather(Element::Reorder(share.0))),
            Verb::Duplicate { share } => return Ok(self.weather(Element::Duplicate(share.0))),
            Verb::Jitter { mean_ms } => return Ok(self.weather(Element::Jitter(mean_ms.nanos()))),
            Verb::Loss { share, nodes: Some(nodes) } => self.each(nodes, State::is_member, |node| {
                let set = |loss| network(Change::HostLoss { host: node.into(), loss });
                (set(share.0), set(0.0))
            })?,
            Verb::Route(route) => {
                let set = |place, detour| network(Change::Route { place, detour });
                let detours = self.detours(route)?.into_iter();
                detours
                    .map(|(place, detour)| (set(place, detour), set(place, self.network.detour(place))))
                    .collect()
            }
            Verb::Queue { nodes, up_ms, down_ms } => {
                let set = |router, up_ns, down_ns| network(Change::Queue { router, up_ns, down_ns });
                let routers = self.last_hops(nodes)?.into_iter();
                routers
                    .map(|router| (set(router, up_ms.nanos(), down_ms.nanos()), set(router, 0, 0)))
                    .collect()
            }
            Verb::Router(traits) => {
                let set = |router, behaviour| network(Change::Behaviour { router, behaviour });
                let routers = self.last_hops(&traits.nodes)?.into_iter();
                let before = routers.map(|router| (router, self.network.router(router).behaviour));
                before
                    .map(|(router, before)| (set(router, traits.over(before)), set(router, before)))
                    .collect()
            }
            Verb::Partition { nodes, one_way } => {
                let side = self.choose(nodes, State::is_member)?.into_iter().map(Into::into).collect();
                vec![(network(Change::Partition { side, one_way: *one_way }), network(Change::Heal))]
            }
            Verb::Attack { name } => {
                self.venue.attacks.push((name.clone(), cue.place.clone()));
                vec![(Action::Attack(Some(name.clone())), Action::Attack(self.attack.clone()))]
            }
            Verb::StopAttack {} => vec![(Action::Attack(None), Action::Attack(self.attack.clone()))],
            Verb::Join { count, flow } => (0..count.unwrap_or(1))
                .map(|_| self.admit(false, flow.map(|share| share.0)))
                .map(|node| node.map(|node| (Action::Join(node), Action::Leave(node))))
                .collect::<anyhow::Result<_>>()?,
            Verb::Kill(crash) => {
                let disk = crash.disk()?;
                ensure!(
                    disk == Disk::Kept || cue.for_ns.is_some(),
                    "disk needs for_s, or belongs to a restart"
                );
                let kill = |node| (Action::Kill(node), Action::Restart { node, disk });
                self.each(&crash.nodes, State::has_process, kill)?
            }
            Verb::Pause { nodes } => {
                self.each(nodes, State::is_running, |node| (Action::Pause(node), Action::Resume(node)))?
            }
            Verb::DiskFull { nodes } => self.each(nodes, State::is_member, |node| {
                (Action::DiskFull { node, full: true }, Action::DiskFull { node, full: false })
            })?,
            Verb::ClockStep { nodes, by_s } => {
                ensure!(by_s.abs() <= LONGEST_CLOCK_STEP_S, "by_s is {by_s}; it must be within ten years");
                let by_ns = (by_s * 1e9) as i64;
                self.each(nodes, State::is_member, |node| {
                    (Action::ClockStep { node, by_ns }, Action::ClockStep { node, by_ns: -by_ns })
                })?
            }
            Verb::Post(event) => event.actions(self.venue)?,
            verb => return self.perform_for_good(verb).map(|()| None),
        };
        let undo = pairs.into_iter().map(|(action, undo)| {
            self.act(action);
            Step::Act(undo)
        });
        Ok(Some(undo.collect()))
    }

    fn perform_for_good(&mut self, verb: &Verb) -> anyhow::Result<()> {
        let actions = match verb {
            Verb::Heal {} => vec![Action::Network(Change::Heal)],
            Verb::Leave { nodes } => self.each(nodes, State::is_member, Action::Leave)?,
            Verb::Resume { nodes } => self.each(nodes, |state| state == State::Paused, Action::Resume)?,
            Verb::DiskFree { nodes } => {
                self.each(nodes, State::is_member, |node| Action::DiskFull { node, full: false })?
            }
            Verb::Restart(crash) => {
                let disk = crash.disk()?;
                let restart = |node| [Action::Kill(node), Action::Restart { node, disk }];
                self.each(&crash.nodes, State::is_member, restart)?.concat()
            }
            _ => unreachable!("the other verbs can be undone"),
        };
        actions.into_iter().for_each(|action| self.act(action));
        ensure!(!self.those(State::is_member).is_empty(), "no member is left");
        Ok(())
    }

    /// Records an action, unless something has made it moot: the restart of a node that has left, say.
    fn act(&mut self, action: Action) {
        let transition = |node: NodeId, from: fn(State) -> bool, to| Some((node, from, to));
        let transition = match action {
            Action::Join(node) => transition(node, |_| true, State::Running),
            Action::Leave(node) => transition(node, State::is_member, State::Left),
            Action::Kill(node) => transition(node, State::has_process, State::Killed),
            Action::Restart { node, .. } => transition(node, |state| state == State::Killed, State::Running),
            Action::Pause(node) => transition(node, State::is_running, State::Paused),
            Action::Resume(node) => transition(node, |state| state == State::Paused, State::Running),
            Action::DiskFull { node, .. } | Action::ClockStep { node, .. } => {
                transition(node, State::is_member, self.states[node.index()])
            }
            Action::Network(ref change) => {
                self.network.apply(change);
                None
            }
            Action::Post { .. } => None,
            Action::Attack(ref name) => {
                self.attack.clone_from(name);
                None
            }
        };
        if let Some((node, applies, state)) = transition {
            if !applies(self.states[node.index()]) {
                return;
            }
            self.states[node.index()] = state;
        }
        self.venue.events.push(Event { at_ns: self.now_ns, action });
    }

    fn change(&mut self, change: Change) {
        self.act(Action::Network(change));
    }

    fn weather(&mut self, element: Element) -> Option<Vec<Step>> {
        Some(vec![Step::Weather(self.set_weather(element))])
    }

    /// Returns the value that it replaced.
    fn set_weather(&mut self, element: Element) -> Element {
        use std::mem::replace;
        let mut weather: Weather = self.network.weather();
        let before = match element {
            Element::Loss(share) => Element::Loss(replace(&mut weather.loss, share)),
            Element::Reorder(share) => Element::Reorder(replace(&mut weather.reorder, share)),
            Element::Duplicate(share) => Element::Duplicate(replace(&mut weather.duplicate, share)),
            Element::Jitter(mean_ns) => Element::Jitter(replace(&mut weather.jitter_ns, mean_ns)),
        };
        self.change(Change::Weather(weather));
        before
    }

    /// Makes room in the venue for a node that is about to join. By default it sends as the median node does.
    fn admit(&mut self, colludes: bool, share: Option<f64>) -> anyhow::Result<NodeId> {
        let venue = &mut *self.venue;
        let id = venue.names.len();
        ensure!(id < MAX_NODES, "with its joiners the venue would pass {MAX_NODES} nodes");
        venue.network.add_joiner();
        self.network.add_joiner();
        let median = || {
            let mut shares = venue.shares[..venue.founders].to_vec();
            *shares.select_nth_unstable_by(venue.founders / 2, f64::total_cmp).1
        };
        venue.shares.push(share.unwrap_or_else(median));
        venue.names.push(default_name(id));
        venue.colludes.push(colludes);
        self.states.push(State::Left);
        Ok(NodeId(id as u16))
    }

    fn plan_churn(&mut self, routes_share: f64, nodes_share: f64, until_ns: u64) -> anyhow::Result<()> {
        let minutes = (until_ns - self.now_ns) as f64 / MINUTE_NS;
        let trunks = self.cities.len() * (self.cities.len() - 1) / 2;
        let routes = (routes_share * trunks as f64 * minutes).round() as usize;
        let nodes = (nodes_share * self.those(State::is_member).len() as f64 * minutes).round() as usize;
        ensure!(self.asked + routes + nodes <= MAX_EVENTS, "the churn comes to over {MAX_EVENTS} changes");
        for index in 0..routes + nodes {
            let at_ns = self.rng.random_range(self.now_ns..until_ns);
            self.plan(at_ns, if index < routes { Step::ChurnRoute } else { Step::ChurnNode });
        }
        Ok(())
    }

    /// Leaves and joins take turns, and a joiner takes over the leaver's share of the flow, so that the
    /// venue keeps its size and its rate.
    fn churn_node(&mut self) -> anyhow::Result<()> {
        if let Some(share) = self.vacant_share.take() {
            let colludes = self.rng.random_bool(self.venue.options.colluders);
            let node = self.admit(colludes, Some(share))?;
            self.act(Action::Join(node));
        } else if let Some(&node) = self.those(State::is_running).choose(&mut self.rng) {
            self.vacant_share = Some(self.venue.shares[node.index()]);
            self.act(Action::Leave(node));
        }
        Ok(())
    }

    pub fn those(&self, fit: fn(State) -> bool) -> Vec<NodeId> {
        self.venue.ids().filter(|node| fit(self.states[node.index()])).collect()
    }

    pub fn choose(&mut self, nodes: &Nodes, fit: fn(State) -> bool) -> anyhow::Result<Vec<NodeId>> {
        nodes.choose(self.venue, &self.those(fit), self.those(State::is_member).len(), &mut self.rng)
    }

    fn each<T>(
        &mut self,
        nodes: &Nodes,
        fit: fn(State) -> bool,
        make: impl Fn(NodeId) -> T,
    ) -> anyhow::Result<Vec<T>> {
        Ok(self.choose(nodes, fit)?.into_iter().map(make).collect())
    }

    pub fn last_hops(&mut self, nodes: &Nodes) -> anyhow::Result<BTreeSet<RouterId>> {
        let nodes = self.choose(nodes, State::is_member)?;
        Ok(nodes.into_iter().map(|node| self.network.host(node.into()).router).collect())
    }
}

impl Crash {
    fn disk(&self) -> anyhow::Result<Disk> {
        match (self.disk, self.rollback_s) {
            (DiskFate::Kept, None) => Ok(Disk::Kept),
            (DiskFate::Wiped, None) => Ok(Disk::Wiped),
            (DiskFate::RolledBack, Some(seconds)) => Ok(Disk::RolledBack { by_ns: nanos(seconds.0) }),
            _ => bail!("disk = \"rolled-back\" and rollback_s go together"),
        }
    }
}

impl RouterTraits {
    fn over(&self, before: Behaviour) -> Behaviour {
        Behaviour {
            silent: self.silent.unwrap_or(before.silent),
            ignores_ping: self.ignores_ping.unwrap_or(before.ignores_ping),
            slow_ns: self.slow_ms.map_or(before.slow_ns, |slow| slow.nanos()),
            limit_per_s: self.limit_per_s.or(before.limit_per_s).filter(|&limit| limit > 0),
            private: self.private.unwrap_or(before.private),
            short_quote: self.short_quote.unwrap_or(before.short_quote),
            ttl_first: self.ttl_first.unwrap_or(before.ttl_first),
            broadcast: self.broadcast.unwrap_or(before.broadcast),
            ..before
        }
    }
}
