//! Production daemons across the routers, one of them on a host that forges hops.

use std::fs::File;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use evencast_config::{NodeConfig, generate_key, write_key, write_venue};
use evencast_netns::{Namespace, Spawner};
use evencast_node::status::PeerStatus;
use evencast_types::{Member, NodeId, PrefixNote, Roster, Rules};

use crate::probe::{LIE, PORT, liar, site};
use crate::rig::{ACCESS, Addresses, Rig, Site, in_isolation};

/// Surveys wait out Linux's limit of one reply a second.
const PATIENCE: Duration = Duration::from_secs(120);

fn evencast(args: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_evencast"));
    command.args(args);
    command
}

/// What the command prints, if it succeeds.
pub fn output_on(host: &Namespace, args: &[&str]) -> Option<Vec<u8>> {
    let output = host.run(|| evencast(args).stdin(Stdio::null()).output()).flatten().unwrap();
    output.status.success().then_some(output.stdout)
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(500));
    }
}

/// The venue vouches for the honest sites, and a liar has only what probes can prove.
fn write_files(dir: &Path, sites: &[Site]) {
    let member = |(index, site): (u8, &Site)| {
        let key = generate_key();
        write_key(&dir.join(format!("{index}.key")), &key).unwrap();
        let config = NodeConfig::new(format!("{index}.key"), "venue.toml", format!("data{index}"));
        config.write(&dir.join(format!("{index}.toml"))).unwrap();
        Member {
            id: NodeId(index.into()),
            name: format!("site{index}"),
            keys: vec![key.public()],
            address: SocketAddrV4::new(Addresses(index).host(), PORT),
            gateway: site.liar.as_ref().and_then(|fiction| fiction.gateway),
        }
    };
    let members = (0..).zip(sites).map(member).collect();
    let vouch = |(index, site): (u8, &Site)| PrefixNote {
        prefix: format!("{}/{}", Addresses(index).in_subnet(0), site.prefix_len).parse().unwrap(),
        pinned: true,
        last_link: Some(site.uplink),
        landmarks: Vec::new(),
    };
    let notes = (0..).zip(sites).filter(|(_, site)| site.liar.is_none()).map(vouch).collect();
    let roster = Roster::new("real routers".into(), [1; 32], Rules::default(), members, notes).unwrap();
    write_venue(&dir.join("venue.toml"), &roster).unwrap();
}

/// A node on each site's host, until it is dropped.
pub struct Venue {
    pub rig: Rig,
    dir: PathBuf,
    spawner: Spawner,
}

impl Venue {
    pub fn start(sites: &[Site]) -> Self {
        Self::start_first(sites.len(), sites)
    }

    /// The other sites are members too, but their nodes are left to the test.
    pub fn start_first(nodes: usize, sites: &[Site]) -> Self {
        let dir = tempfile::tempdir().unwrap().keep();
        let spawner = Spawner::start(&dir).unwrap();
        let rig = Rig::build(sites);
        write_files(&dir, sites);
        let venue = Self { rig, dir, spawner };
        for (index, host) in venue.rig.hosts.iter().enumerate().take(nodes) {
            let mut node = evencast(&["node", "--config", venue.file(index, "toml").to_str().unwrap()]);
            node.env("EVENCAST_LOG", "trace").stderr(File::create(venue.file(index, "stderr")).unwrap());
            drop(venue.spawner.spawn(host, node).unwrap());
        }
        venue
    }

    pub fn file(&self, node: usize, extension: &str) -> PathBuf {
        self.dir.join(format!("{node}.{extension}"))
    }

    pub fn config(&self, node: usize) -> NodeConfig {
        NodeConfig::read(&self.file(node, "toml")).unwrap()
    }

    /// What the first node says of its peers, once it anchors every honest one at its last router.
    pub fn await_anchors(&self, sites: &[Site]) -> Vec<PeerStatus> {
        eventually("every honest peer has its last router as its anchor", || {
            let printed = output_on(&self.rig.hosts[0], &["peers", "--json"])?;
            let peers: Vec<PeerStatus> = serde_json::from_slice(&printed).unwrap();
            let is_anchored = |peer: &PeerStatus| {
                peer.info.up
                    && peer.verdict.one_way_us.is_some()
                    && Addresses(peer.id.0 as u8).is_last_router(peer.verdict.anchor)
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
    if !in_isolation("venue::a_venue_anchors_its_honest_peers_credits_no_lie_and_delivers") {
        return;
    }
    let sites = [
        site(24),
        Site { trunk: Duration::from_millis(20), ..site(22) },
        Site { trunk: Duration::from_millis(1), ..site(28) },
        liar(Addresses(3), 24, &[Addresses(3).in_subnet(2), Addresses(3).rented(2)]),
    ];
    let venue = Venue::start(&sites);
    let publisher = &venue.rig.hosts[0];
    eventually("an order is confirmed", || output_on(publisher, &["publish", "buy 10 at 99"]));
    for host in &venue.rig.hosts {
        let printed = output_on(host, &["subscribe", "--from", "beginning", "--count", "1"]).unwrap();
        assert!(String::from_utf8_lossy(&printed).contains("buy 10 at 99"));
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
