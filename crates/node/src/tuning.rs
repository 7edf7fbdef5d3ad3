//! How many sending threads a node has, and what it expects a copy to cost.

use std::time::Duration;

use evencast_config::SenderConfig;
use evencast_proto::WireCosts;

use crate::sender::Plan;

const LARGE_VENUE_PEERS: usize = 500;
/// With fewer, too few copies are due together for the link's lower cost to show.
pub const FEWEST_PEERS_ON_LINK: usize = 64;
/// Up to this many peers one thread carries any publisher's flow. Past it there is one for each few dozen.
const PEERS_FOR_ONE_THREAD: usize = 128;
const PEERS_PER_THREAD: usize = 31;
/// The copies that are due decide how many of them are awake.
const MOST_THREADS: usize = 16;
/// With more, the core thread's own share of each copy is the limit.
const MOST_HELPERS: usize = 5;
/// While all senders run, one core is left to the core thread. Past this many senders, three more are
/// left to the threads that help it.
const FEW_THREADS: usize = 8;
/// Sealing and sending one small datagram, with several threads at work.
const UDP_COPY_NS: u32 = 2_200;
const LINK_COPY_NS: u32 = 1_200;
/// A sleep on a virtual machine ends 20 to 70 us late, by its length.
pub const SPIN: Duration = Duration::from_micros(60);

/// In a small venue a planning thread would save a few microseconds, and cost as many.
pub fn is_large(peers: usize) -> bool {
    peers >= LARGE_VENUE_PEERS
}

pub fn plan(config: &SenderConfig, peers: usize, on_link: bool, interface_mbit_s: Option<u32>) -> Plan {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = config.threads.unwrap_or_else(|| threads_for(peers, cores) as u32);
    let copy_ns = if on_link { LINK_COPY_NS } else { UDP_COPY_NS };
    Plan {
        costs: WireCosts { copy_ns, threads, link_mbit_s: config.rate_mbit_s(interface_mbit_s) },
        spin: SPIN,
        on_link,
        learns: true,
    }
}

/// The sending threads say how large the venue is, and how many cores the node may use.
pub fn helpers(plan: &Plan) -> usize {
    (plan.costs.threads as usize / 2).min(MOST_HELPERS)
}

/// Whether the node's other threads keep off the core thread's core. With few cores, the senders need that one too.
pub fn has_seat(plan: &Plan) -> bool {
    plan.costs.threads >= 3
}

fn threads_for(peers: usize, cores: usize) -> usize {
    let wanted = if peers <= PEERS_FOR_ONE_THREAD { 1 } else { peers / PEERS_PER_THREAD };
    let spare = cores.saturating_sub(1).min(FEW_THREADS).max(cores.saturating_sub(4));
    wanted.min(spare).clamp(1, MOST_THREADS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_the_venue_and_fit_the_machine() {
        let cases = [(128, 32), (250, 32), (500, 32), (10_000, 12), (4_000, 16), (4_000, 6), (4_000, 1)];
        assert_eq!(cases.map(|(peers, cores)| threads_for(peers, cores)), [1, 8, 16, 8, 12, 5, 1]);
    }
}
