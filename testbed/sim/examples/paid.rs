//! How long a hidden move pays in a listed venue, and what the defence costs. It prints one line of JSON.
//!
//!     cargo run --release -p evencast-sim --example paid -- --nodes 60 --rate 5 --seconds 150 --seed 7 \
//!         --attack hide-shortening:form=anchor-left-unseen:start=1s
//!
//! Twice a second, each honest sender's credits are set beside the model's quickest route to each peer's router.

use clap::Parser;
use evencast_colluders::cast;
use evencast_distance::Readiness;
use evencast_measure::Variant;
use evencast_netmodel::{Behaviour, Change};
use evencast_sim::{Config, Simulation, StandIn};
use evencast_types::{NodeId, PrefixNote};
use evencast_world::{Action, Event, RunOptions, Venue, Vouch};
use serde_json::json;

const MS: u64 = 1_000_000;
const LOOK_NS: u64 = 500 * MS;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    run: RunOptions,
    /// The floods stand from the cold start, so that their onset tells nothing.
    #[arg(long)]
    flood_first: bool,
    /// Each queue is replaced by a load, which makes the router answer as late and delays no host.
    #[arg(long)]
    load: bool,
    /// With `--load`, the router answers after 1.1 s, which is later than anyone waits.
    #[arg(long)]
    silent: bool,
    /// Nothing moves, so the colluders' sites stand for honest ones behind the same floods.
    #[arg(long)]
    stay: bool,
    /// In the first second, a router's second subnet moves to the farthest host's router, behind a queue of 400 ms.
    #[arg(long)]
    second_subnet: bool,
    /// With `--second-subnet`, its old and new routers and their anchors are flooded from the move on.
    #[arg(long)]
    flood: bool,
    /// With `--second-subnet`, the roster lists no anchor for that router.
    #[arg(long)]
    no_anchor: bool,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// A credit is false if it is too high by more than this many microseconds.
    #[arg(long, default_value_t = 1000)]
    over: i64,
    #[arg(long, default_value_t = 40)]
    warm_up: u64,
    /// Print each look on standard error.
    #[arg(long)]
    trace: bool,
    /// Print each false credit and each late honest pair on standard error, every five seconds.
    #[arg(long)]
    list: bool,
}

fn replace_queues_by_loads(venue: &mut Venue, least_ns: u32) {
    let mut now = venue.network.clone();
    venue.events.sort_by_key(|it| (it.at_ns, matches!(it.action, Action::Network(Change::Queue { .. }))));
    for event in &mut venue.events {
        let Action::Network(change) = &mut event.action else { continue };
        if let Change::Queue { router, up_ns, .. } = *change {
            let behaviour = Behaviour { slow_ns: up_ns.max(least_ns), ..now.router(router).behaviour };
            *change = Change::Behaviour { router, behaviour };
        }
        now.apply(change);
    }
}

/// Its members count as colluders.
fn move_a_second_subnet(venue: &mut Venue, options: &Options) -> Vec<usize> {
    let (network, hosts) = (&venue.network, venue.network.hosts());
    let is_second = |nth: &usize| {
        let first = hosts.iter().find(|first| first.router == hosts[*nth].router);
        first.is_some_and(|first| first.subnet != hosts[*nth].subnet)
    };
    let nth = (0..hosts.len()).find(is_second).expect("a router has two subnets");
    let mover = network.host_ids().nth(nth).unwrap();
    let far = network.host_ids().max_by_key(|&it| network.round_trip_ns(mover, it)).unwrap();
    let (subnet, router) = (hosts[nth].subnet, network.host(far).router);
    let movers = (0..hosts.len()).filter(|&it| hosts[it].subnet == subnet).collect();
    let mut changes = vec![
        Change::Queue { router, up_ns: 400 * MS as u32, down_ns: 0 },
        Change::MoveSubnet { subnet, router },
    ];
    let flooded = [hosts[nth].router, router].into_iter().flat_map(|it| network.ancestry(it).take(2));
    changes.extend(flooded.filter(|_| options.flood).map(|router| Change::Behaviour {
        router,
        behaviour: Behaviour { drained: true, ..network.router(router).behaviour },
    }));
    let roster = venue.roster();
    let tenants = (0..hosts.len()).filter(|&it| options.no_anchor && hosts[it].router == hosts[nth].router);
    let sites = tenants.filter_map(|it| roster.site(NodeId(it as u16)));
    let unanchored =
        |site: &PrefixNote| PrefixNote { anchors: Vec::new(), inlets: Vec::new(), ..site.clone() };
    venue.misstated.extend(sites.map(unanchored));
    venue
        .events
        .extend(changes.into_iter().map(|it| Event { at_ns: 1000 * MS, action: Action::Network(it) }));
    venue.events.sort_by_key(|it| it.at_ns);
    movers
}

/// The mean of the eight with the highest peaks. Those must stay the same, so it suits only a venue with no attack.
fn probes_at_busiest_routers(simulation: &Simulation<StandIn>) -> i64 {
    simulation.busiest_routers().iter().map(|it| it.1 as i64).sum::<i64>() / 8
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let run = RunOptions { vouch: Vouch::All, pin_subnets: true, ..options.run.clone() };
    let (mut venue, coalition) = cast(&run, Variant::Attacked)?;
    let movers = if options.second_subnet { move_a_second_subnet(&mut venue, &options) } else { Vec::new() };
    if options.stay {
        venue.events.retain(|it| !matches!(it.action, Action::Network(Change::MoveSubnet { .. })));
    }
    for event in venue.events.iter().filter(|_| options.flood_first) {
        if let Action::Network(change @ Change::Behaviour { behaviour, .. }) = &event.action
            && behaviour.drained
        {
            venue.network.apply(change);
        }
    }
    if options.load {
        replace_queues_by_loads(&mut venue, 1100 * MS as u32 * u32::from(options.silent));
    }
    let (config, duration_ns) =
        (Config { threads: options.threads, ..Config::new(&venue) }, venue.duration_ns);
    let changes_ns: Vec<_> = venue.events.iter().map(|it| it.at_ns).collect();
    // Each pair's quickest route is worked out again only after the network has changed.
    let mut routes_ns = Vec::new();
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    let mut all_fair_s = None;
    simulation.warm_up_within(options.warm_up.min(20)..=options.warm_up, |second, ready| {
        all_fair_s = all_fair_s.or((ready >= 1.0).then_some(second));
    });
    let (mut worst_us, mut last_s, mut paid, mut paid_under_fair) = (0, 0.0, 0, 0);
    // Looks at pairs, and those that were over a millisecond late: of honest peers, and of liars.
    let (mut pairs, mut late, mut latest_us) = ([0u64; 2], [0u64; 2], [0; 2]);
    let (mut senders, mut fair_senders) = (0, 0);
    let (probes_before, began_ns) = (probes_at_busiest_routers(&simulation), simulation.now_ns());
    simulation.play(false, 5 * MS, |simulation, elapsed_ns| {
        if elapsed_ns % LOOK_NS != 0 || elapsed_ns > duration_ns {
            return;
        }
        if routes_ns.is_empty() || changes_ns.iter().any(|&at| at <= elapsed_ns && elapsed_ns <= at + LOOK_NS)
        {
            let route = |from: NodeId, to: NodeId| {
                simulation.network().quickest_last_router_ns(from.into(), to.into())
            };
            let from = |from| Vec::from_iter(simulation.nodes().map(|to| route(from, to)));
            routes_ns = simulation.nodes().map(from).collect();
        }
        let lies = |id: NodeId| simulation.colludes(id) || movers.contains(&id.index());
        let (mut false_credits, mut worst, late_before) = (0, None, late);
        for from in simulation.nodes().filter(|&it| !lies(it)) {
            let Some(core) = simulation.core(from).filter(|it| it.health().refusal.is_none()) else {
                continue;
            };
            let is_fair = core.health().fairness == Readiness::Fair;
            (senders, fair_senders) = (senders + 1, fair_senders + u64::from(is_fair));
            for to in simulation.nodes().filter(|&it| it != from) {
                let due_ns = routes_ns[from.index()][to.index()];
                let credit = core.estimator().one_way(to).unwrap_or_default();
                let (excess_us, side) =
                    ((credit.as_nanos() as i64 - due_ns as i64) / 1000, usize::from(lies(to)));
                (pairs[side], late[side]) = (pairs[side] + 1, late[side] + u64::from(excess_us < -1000));
                latest_us[side] = latest_us[side].max(-excess_us);
                let is_false =
                    excess_us > options.over && (lies(to) || run.attack.is_none() && movers.is_empty());
                let is_wrong = is_false || (excess_us < -1000 && !lies(to));
                if is_wrong && options.list && elapsed_ns % (10 * LOOK_NS) == 0 {
                    let verdict = core.estimator().verdict(to);
                    eprintln!("{from} to {to}: {excess_us} us, {:?}, {}", verdict.cause, verdict.evidence);
                }
                if is_false {
                    (false_credits, worst) = (false_credits + 1, worst.max(Some((excess_us, from, to))));
                    (paid, paid_under_fair) = (paid + 1, paid_under_fair + u64::from(is_fair));
                }
            }
        }
        if let Some((excess_us, ..)) = worst {
            (worst_us, last_s) = (worst_us.max(excess_us), elapsed_ns as f64 / 1e9);
        }
        if options.trace {
            let worst = worst.map(|it| (it, simulation.core(it.1).unwrap().estimator().verdict(it.2).cause));
            let late = [0, 1].map(|side| late[side] - late_before[side]);
            eprintln!("{:.1} s: {false_credits} false, late {late:?}, {worst:?}", elapsed_ns as f64 / 1e9);
        }
    });
    let share = |part: u64, whole: u64| (1e4 * part as f64 / whole.max(1) as f64).round() / 100.0;
    let probes = probes_at_busiest_routers(&simulation) - probes_before;
    let router_mean =
        run.attack.is_none().then(|| probes * 1000 / ((simulation.now_ns() - began_ns) / MS) as i64);
    let figures = json!({
        "worst_ms": worst_us as f64 / 1e3, "last_s": last_s, "pair_s": paid / 2,
        "under_fair_pct": share(paid_under_fair, paid), "fair_pct": share(fair_senders, senders),
        "honest_late_pct": share(late[0], pairs[0]), "honest_latest_ms": latest_us[0] as f64 / 1e3,
        "liars_late_pct": share(late[1], pairs[1]), "liars_latest_ms": latest_us[1] as f64 / 1e3,
        "most_probes": simulation.most_probes(), "router_mean": router_mean, "all_fair_s": all_fair_s,
    });
    println!("{figures}");
    Ok(())
}
