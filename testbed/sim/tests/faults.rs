//! A small venue, driven by hand through the library.

use evencast_baselines::EstimatorKind;
use evencast_proto::Record;
use evencast_sim::{Config, News, ReadFault, Simulation, StandIn};
use evencast_types::{NodeId, OrderId, Refusal};
use evencast_world::{Action, Disk, RunOptions, Venue};

const PUBLISHER: NodeId = NodeId(0);
const PEER: NodeId = NodeId(1);

fn venue() -> Simulation<StandIn> {
    let venue = Venue::build(&RunOptions { nodes: 10, colluders: 0.0, ..RunOptions::default() }).unwrap();
    let config = Config { estimator: EstimatorKind::DirectPing, keeps_records: true, ..Config::new(&venue) };
    let mut simulation = Simulation::new(venue, None, config);
    assert!(simulation.warm_up(60, |_, _| ()).all_fair_s.is_some());
    simulation
}

fn wait(simulation: &mut Simulation<StandIn>, seconds: u64) {
    simulation.run_until(simulation.now_ns() + seconds * 1_000_000_000);
}

fn publish(simulation: &mut Simulation<StandIn>, id: u128) -> u64 {
    let sequence = simulation.submit(PUBLISHER, OrderId(id), b"buy").unwrap().unwrap();
    wait(simulation, 1);
    sequence
}

fn logged(simulation: &Simulation<StandIn>, node: NodeId) -> Vec<u128> {
    let batches = simulation.disk(node).records().iter().filter_map(|record| match record {
        Record::Batch { batch, .. } => Some(batch),
        _ => None,
    });
    batches.flat_map(|batch| batch.orders().map(|order| order.id.0)).collect()
}

#[test]
fn an_order_is_accepted_then_confirmed_and_logged_everywhere() {
    let mut simulation = venue();
    let sequence = publish(&mut simulation, 7);
    let told: Vec<_> = simulation
        .take_happenings()
        .into_iter()
        .filter(|happening| happening.node == PUBLISHER)
        .map(|happening| happening.news)
        .collect();
    assert_eq!(told, [News::Accepted(sequence + 1), News::Confirmed(sequence + 1)]);
    assert!(simulation.nodes().all(|node| logged(&simulation, node) == [7]));
}

#[test]
fn a_node_catches_up_on_any_disk() {
    for disk in [Disk::Kept, Disk::Wiped, Disk::RolledBack { by_ns: 3_000_000_000 }] {
        let mut simulation = venue();
        publish(&mut simulation, 1);
        simulation.apply(&Action::Kill(PEER));
        assert!(simulation.submit(PEER, OrderId(9), b"sell").is_none());
        publish(&mut simulation, 2);
        simulation.apply(&Action::Restart { node: PEER, disk });
        assert!(logged(&simulation, PEER).len() <= usize::from(disk == Disk::Kept));
        wait(&mut simulation, 5);
        assert_eq!(logged(&simulation, PEER), [1, 2]);
    }
}

#[test]
fn a_paused_node_reads_its_backlog_when_it_resumes() {
    let mut simulation = venue();
    simulation.apply(&Action::Pause(PEER));
    publish(&mut simulation, 1);
    assert!(logged(&simulation, PEER).is_empty());
    simulation.apply(&Action::Resume(PEER));
    assert_eq!(logged(&simulation, PEER), [1]);
}

#[test]
fn a_full_disk_refuses_orders_until_it_has_room() {
    let mut simulation = venue();
    simulation.apply(&Action::DiskFull { node: PUBLISHER, full: true });
    assert_eq!(simulation.submit(PUBLISHER, OrderId(1), b"buy"), Some(Err(Refusal::Disk)));
    simulation.apply(&Action::DiskFull { node: PUBLISHER, full: false });
    publish(&mut simulation, 1);
    assert_eq!(logged(&simulation, PEER), [1]);
}

#[test]
fn a_damaged_batch_is_fetched_again() {
    let mut simulation = venue();
    (1..5).for_each(|id| _ = publish(&mut simulation, id));
    simulation.spoil_reads(PEER, ReadFault::Damage { luck: 2 });
    assert!(!simulation.core(PEER).unwrap().health().disk_ok);
    wait(&mut simulation, 2);
    assert!(simulation.core(PEER).unwrap().health().disk_ok && simulation.disk(PEER).mended() == 1);
}

#[test]
fn a_copy_of_a_running_log_is_made_whole() {
    let mut simulation = venue();
    (1..9).for_each(|id| _ = publish(&mut simulation, id));
    simulation.apply(&Action::Restart { node: PEER, disk: Disk::RolledBack { by_ns: 2_500_000_000 } });
    let held = logged(&simulation, PEER).len() as u64;
    simulation.spoil_reads(PEER, ReadFault::RunningCopy { luck: 1000 << 32 });
    assert!(!simulation.core(PEER).unwrap().health().disk_ok && (2..8).contains(&held));
    wait(&mut simulation, 5);
    // The last batch of a chain is in the checkpoint. The opening, which holds no order, is mended too.
    assert!(simulation.core(PEER).unwrap().health().disk_ok && simulation.disk(PEER).mended() == held);
    assert_eq!(logged(&simulation, PEER), Vec::from_iter(1..9));
}
