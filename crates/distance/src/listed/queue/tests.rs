use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const GAP: Duration = Duration::from_millis(40);

/// The queue after each of so many checks. `excess` gives that of the nth check, and of its witness.
fn queues(checks: u32, mut excess: impl FnMut(u32) -> [i32; 2]) -> Vec<i32> {
    let mut queue = Queue { stake: Stake::Shared, ..Queue::default() };
    let check = |nth| {
        let (now, [own, witness]) = (Instant::ZERO + GAP * nth, excess(nth).map(|us| Some(Micros(us))));
        let has_witness = queue.needs_witness();
        queue.begin_check(now);
        if has_witness {
            queue.await_witness();
            queue.handle_witness(now, now, witness);
        }
        queue.handle_check(now, now, own);
        queue.longest(now).0
    };
    (0..checks).map(check).collect()
}

fn sometimes(rng: &mut ChaCha8Rng, share: f64) -> i32 {
    if rng.random_bool(share) { rng.random_range(0..32_000) } else { 0 }
}

#[test]
fn routers_that_hold_one_reply_in_five_show_a_queue_for_under_a_hundredth_of_an_hour() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let queues = queues(90_000, |_| [0, 1].map(|_| sometimes(&mut rng, 0.2)));
    assert!(queues.iter().filter(|&&us| us > 0).count() < 900);
}

/// It is as frequent and as uneven as those routers' delay.
#[test]
fn a_queue_that_passes_itself_off_as_a_busy_router_is_believed() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut depths = Vec::new();
    let queues = queues(9000, |_| [*depths.push_mut(sometimes(&mut rng, 0.2)); 2]);
    let unmet: i32 = depths[1..].iter().zip(&queues).map(|(depth, margin)| (depth - margin).max(0)).sum();
    assert!(unmet * 4 < depths.iter().sum(), "{unmet} of {}", depths.iter().sum::<i32>());
}

#[test]
fn a_stall_is_no_queue_and_a_long_one_is_soon_forgotten() {
    let stall = |ms: i32| {
        queues(200, move |nth| [(ms - 40 * (nth as i32 - 20)).max(0) * 1000 * i32::from(nth >= 20); 2])
    };
    assert_eq!(stall(150).iter().max(), Some(&0));
    assert_eq!(stall(250).last(), Some(&0));
}

#[test]
fn a_queue_is_believed_at_its_third_sight_and_a_pulse_counts_until_the_next() {
    for (full, period) in [(75, 1500), (5, 25), (2, 5)] {
        let queues = queues(5000, |nth| [30_000 * i32::from(nth % period >= period - full); 2]);
        let third = (0..).filter(|nth| nth % period >= period - full).nth(2).unwrap() as usize;
        assert!(queues[third..].iter().all(|&us| us == 30_000), "{full} of {period}");
    }
}

#[test]
fn a_short_pulse_that_comes_back_counts_for_a_minute_whatever_its_depth() {
    let queues =
        queues(3000, |nth| [(30_000 + 1000 * (nth as i32 / 300 % 2)) * i32::from(nth % 300 >= 294); 2]);
    assert!(queues[600..].iter().all(|&us| us >= 30_000));
}

#[test]
fn a_witness_that_leaves_by_another_link_hides_no_queue_that_stands() {
    assert_eq!(queues(30, |nth| [30_000 * i32::from(nth >= 22), 0])[28..], [0, 30_000]);
}
