//! Clerks whose hosts stop them now and then.

use super::*;

/// Ten clerks run for 20 s, which is four terms, and these stop for `stall_ms` in every 2 s. Returns the tape's worst lag in
/// ms, and who has led. The first 4 s do not count.
fn with_stalls(stalling: Range<usize>, stall_ms: u64) -> (u128, Vec<usize>) {
    let (mut venue, mut worst_ms, mut leaders) = (running(70, 10, 10), 0, Vec::new());
    for ms in (0..20_000).step_by(50) {
        if ms % 2000 == 0 {
            stalling.clone().for_each(|at| venue.stall(at, stall_ms));
        }
        let blocks = venue.hosts[9].ledger.blocks();
        venue.run(50);
        if ms >= 4000 {
            worst_ms = worst_ms.max(venue.lag(9).as_millis());
            let leader = venue.status(9).and_then(|it| it.leader).map(NodeId::index);
            leaders.extend(leader.filter(|_| venue.hosts[9].ledger.blocks() > blocks));
        }
    }
    assert_eq!(late(&venue), 0);
    leaders.dedup();
    (worst_ms, leaders)
}

#[test]
fn clerks_that_are_often_held_up_are_passed_over_without_a_timeout() {
    let (worst_ms, _) = with_stalls(2..5, 600);
    assert!(worst_ms < 700, "{worst_ms} ms");
}

#[test]
fn a_leader_is_not_deposed_while_a_quorum_is_held_up() {
    let (worst_ms, leaders) = with_stalls(5..9, 1200);
    assert!(worst_ms < 1700 && leaders.len() <= 3, "{worst_ms} ms under {leaders:?}");
}

#[test]
fn some_clerk_leads_when_all_are_held_up() {
    let (worst_ms, _) = with_stalls(0..10, 600);
    assert!(worst_ms < 1200, "{worst_ms} ms");
}
