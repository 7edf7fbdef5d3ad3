//! Production daemons across the routers, one of them on a host that forges hops.

use std::path::Path;
use std::time::{Duration, Instant};

use evencast_config::NodeConfig;
use evencast_netns::in_isolation;
use evencast_node::status::PeerStatus;
use evencast_routers::star::{ACCESS, Addresses, LIE, Site, liar, site, star};
use evencast_routers::{Daemons, Rig, overdue_frames};

/// It only ends a test that hangs. Surveys wait out Linux's limit of one reply a second.
const PATIENCE: Duration = Duration::from_secs(300);

pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    wait(what, || 0, attempt)
}

/// No venue can start while its wires wait for a core, so only the time in which they keep up counts. If they never do,
/// the test runner ends the test.
pub fn await_start<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    wait(what, overdue_frames, attempt)
}

/// A turn in which `excuses` grows takes none of the patience.
fn wait<T>(what: &str, excuses: fn() -> u64, mut attempt: impl FnMut() -> Option<T>) -> T {
    let mut waited = Duration::ZERO;
    loop {
        let (began, excused) = (Instant::now(), excuses());
        if let Some(found) = attempt() {
            return found;
        }
        assert!(waited < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(500));
        if excuses() == excused {
            waited += began.elapsed();
        }
    }
}

/// A node on each site's host, until it is dropped.
pub struct Venue {
    pub daemons: Daemons,
    _rig: Rig,
}

impl Venue {
    pub fn start(sites: &[Site]) -> Self {
        Self::start_first(sites.len(), sites)
    }

    /// The other sites are members too, but their nodes are left to the test.
    pub fn start_first(nodes: usize, sites: &[Site]) -> Self {
        let world = star(sites);
        let rig = Rig::build(&world.plan).unwrap();
        let program = Path::new(env!("CARGO_BIN_EXE_evencast"));
        let mut daemons = Daemons::prepare(program, &world, &rig, &world.facts).unwrap();
        // The first block waits for every founding clerk.
        let clerks: Vec<_> = (0..nodes).map(|id| id.to_string()).collect();
        let naming: Vec<_> =
            ["venue", "clerks"].into_iter().chain(clerks.iter().map(String::as_str)).collect();
        daemons.output(0, &naming).expect("the clerks are named");
        (0..nodes).for_each(|id| daemons.start(id, "trace").unwrap());
        Self { daemons, _rig: rig }
    }

    pub fn config(&self, node: usize) -> NodeConfig {
        NodeConfig::read(&self.daemons.file(node, "toml")).unwrap()
    }

    /// What the first node says of its peers, once it has found every honest one's gateway, and times the hop before.
    pub fn await_anchors(&self, sites: &[Site]) -> Vec<PeerStatus> {
        let (began, mut is_shown) = (Instant::now(), false);
        eventually("every honest peer has an anchor before its gateway", || {
            let printed = self.daemons.output(0, &["peers", "--json"])?;
            if began.elapsed() > PATIENCE / 2 && !std::mem::replace(&mut is_shown, true) {
                println!("still waiting, with these peers: {printed}");
            }
            let peers: Vec<PeerStatus> = serde_json::from_str(&printed).unwrap();
            let is_anchored = |peer: &PeerStatus| {
                peer.info.up
                    && peer.verdict.one_way_us.is_some()
                    && peer.verdict.anchor.is_some()
                    && peer.verdict.gateway == Some(Addresses(peer.id.0 as u8).in_subnet(1))
            };
            peers
                .iter()
                .filter(|peer| sites[peer.id.index()].liar.is_none())
                .all(is_anchored)
                .then_some(peers)
        })
    }
}

#[test]
fn a_venue_anchors_its_honest_peers_credits_no_lie_and_delivers() {
    if !in_isolation() {
        return;
    }
    let sites = [
        site(24),
        Site { trunk: Duration::from_millis(20), ..site(22) },
        Site { trunk: Duration::from_millis(1), ..site(28) },
        liar(Addresses(3), 24, &[Addresses(3).in_subnet(2), Addresses(3).rented(2)]),
    ];
    let venue = Venue::start(&sites);
    eventually("an order is confirmed", || venue.daemons.output(0, &["publish", "buy 10 at 99"]));
    for id in 0..sites.len() {
        let printed =
            venue.daemons.output(id, &["subscribe", "--from", "beginning", "--count", "1"]).unwrap();
        assert!(printed.contains("buy 10 at 99"));
    }

    let peers = venue.await_anchors(&sites);
    assert_eq!(peers.len(), sites.len() - 1);
    for PeerStatus { id, verdict, .. } in peers {
        let truth = ACCESS + sites[0].to_last_router() + sites[id.index()].to_last_router();
        let credited = Duration::from_micros(verdict.one_way_us.unwrap_or(0));
        println!("node {id}: credited {credited:?}, truly {truth:?}: {}", verdict.evidence);
        assert!(credited < truth + LIE / 3, "node {id} is credited {credited:?}, and is {truth:?} away");
    }
}

/// A busy machine can make any copy late, but not every copy to one peer by as much as these peers lie apart.
#[test]
fn a_far_peer_and_a_near_one_get_an_order_together() {
    if !in_isolation() {
        return;
    }
    let apart = Duration::from_millis(140);
    let near = Site { trunk: Duration::from_millis(1), ..site(24) };
    let sites = [near.clone(), near.clone(), Site { trunk: apart, ..near }];
    let venue = Venue::start(&sites);
    venue.await_anchors(&sites);
    let mut orders = (0..).map(|nth| format!("order {nth}"));
    eventually("both peers get an order together", || {
        let order = orders.next()?;
        venue.daemons.output(0, &["publish", &order])?;
        let arrival_ns = |id| {
            let printed =
                venue.daemons.output(id, &["subscribe", "--from", "beginning", "--until-live", "--json"])?;
            let line = printed.lines().find(|line| line.contains(&format!("\"{order}\"")))?;
            serde_json::from_str::<serde_json::Value>(line).unwrap()["arrived_ns"].as_u64()
        };
        (Duration::from_nanos(arrival_ns(1)?.abs_diff(arrival_ns(2)?)) < apart / 4).then_some(())
    });
}
