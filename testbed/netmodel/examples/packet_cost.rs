//! Times the model itself: `cargo run --profile dist -p evencast-netmodel --example packet_cost`.

use std::hint::black_box;
use std::time::Instant;

use evencast_netmodel::{HostId, Map, Network, Profile, packet};

const NODES: u32 = 4000;
const SENDERS: u32 = 1000;

fn main() {
    for profile in [Profile::CLEAN, Profile::INTERNET] {
        let started = Instant::now();
        let network = Network::generate(Map::built_in(), profile, NODES as usize, 1);
        println!("{}: built in {:.0?}", profile.name, started.elapsed());
        time("carry", |from, to| {
            black_box(network.carry(from, to, from.0.into()));
        });
        let source = network.hosts()[0].socket();
        let packets: Vec<_> =
            network.hosts().iter().map(|to| packet::udp(source, to.socket(), 64, &[])).collect();
        time("send", |from, to| {
            black_box(network.send(from, &packets[to.index()], from.0.into()));
        });
    }
}

fn time(name: &str, one_packet: impl Fn(HostId, HostId)) {
    let started = Instant::now();
    for from in 0..SENDERS {
        (0..NODES).for_each(|to| one_packet(HostId(from), HostId(to)));
    }
    println!("  {name}: {:.0?} a packet", started.elapsed() / (SENDERS * NODES));
}
