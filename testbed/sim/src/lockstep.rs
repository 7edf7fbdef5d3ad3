//! Takes many items through rounds of work on many threads, on a machine that may be busy.
//!
//! No thread leads. Each takes the items that it had last, which are still in its cache, and then any other.
//! Whichever finishes a round's last item plans the next round. So a thread that has lost its core holds up the
//! others only if it was in the middle of an item, and threads offer their cores between items to make that rare.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Well within the scheduler's time slice.
const YIELD_EVERY: Duration = Duration::from_micros(500);

pub(crate) struct Round<P> {
    pub task: P,
    /// It is too little work to wake other threads for.
    pub is_light: bool,
}

struct Table<'a, T, P, F> {
    plan: F,
    /// `None` before the first round.
    task: Option<P>,
    /// Taken from the end, where the last round's slowest items are. Each has the thread that last took it.
    waiting: Vec<(&'a mut T, usize)>,
    done: Vec<&'a mut T>,
    done_by: Vec<usize>,
    in_hand: usize,
    is_over: bool,
}

struct Shared<'a, T, P, F> {
    table: Mutex<Table<'a, T, P, F>>,
    changed: Condvar,
}

/// Sends the other threads home when one leaves, even by a panic.
struct Farewell<'s, 'a, T, P, F>(&'s Shared<'a, T, P, F>);

impl<T, P, F> Drop for Farewell<'_, '_, T, P, F> {
    fn drop(&mut self) {
        self.0.lock().is_over = true;
        self.0.changed.notify_all();
    }
}

impl<'a, T, P, F> Shared<'a, T, P, F> {
    fn lock(&self) -> MutexGuard<'_, Table<'a, T, P, F>> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T, P: Copy, F: FnMut(&[&mut T]) -> Option<Round<P>>> Shared<'_, T, P, F> {
    fn serve(&self, thread: usize, is_alone: bool, work: &impl Fn(&mut T, P)) {
        let _farewell = Farewell(self);
        let (mut table, mut yielded) = (self.lock(), Instant::now());
        while !table.is_over {
            if let (Some(task), Some(item)) = (table.task, table.take(thread)) {
                table.in_hand += 1;
                drop(table);
                work(item, task);
                table = self.lock();
                table.in_hand -= 1;
                table.done.push(item);
                table.done_by.push(thread);
                if !table.waiting.is_empty() && yielded.elapsed() > YIELD_EVERY {
                    drop(table);
                    std::thread::yield_now();
                    (table, yielded) = (self.lock(), Instant::now());
                }
            } else if table.in_hand > 0 {
                table = self.changed.wait(table).unwrap_or_else(PoisonError::into_inner);
            } else {
                table.start_round(is_alone, work);
                drop(table);
                self.changed.notify_all();
                table = self.lock();
            }
        }
    }
}

impl<'a, T, P: Copy, F: FnMut(&[&mut T]) -> Option<Round<P>>> Table<'a, T, P, F> {
    fn take(&mut self, thread: usize) -> Option<&'a mut T> {
        let own = self.waiting.iter().rposition(|it| it.1 == thread);
        Some(self.waiting.remove(own.or(self.waiting.len().checked_sub(1))?).0)
    }

    /// Does the light rounds itself, up to the next that is worth sharing.
    fn start_round(&mut self, is_alone: bool, work: &impl Fn(&mut T, P)) {
        while let Some(Round { task, is_light }) = (self.plan)(&self.done) {
            if !is_light && !is_alone {
                self.task = Some(task);
                return self.waiting.extend(self.done.drain(..).zip(self.done_by.drain(..)));
            }
            self.done.iter_mut().for_each(|item| work(item, task));
        }
        self.is_over = true;
    }
}

/// Does `work` on every item in each round, until `plan` gives no more rounds. `plan` sees the items
/// in no particular order.
pub(crate) fn run<T: Send, P: Copy + Send>(
    pool: &rayon::ThreadPool,
    items: &mut [T],
    plan: impl FnMut(&[&mut T]) -> Option<Round<P>> + Send,
    work: impl Fn(&mut T, P) + Sync,
) {
    let is_alone = items.len() == 1;
    let (done_by, done) = (vec![0; items.len()], items.iter_mut().collect());
    let table = Table { plan, task: None, waiting: Vec::new(), done, done_by, in_hand: 0, is_over: false };
    let shared = Shared { table: Mutex::new(table), changed: Condvar::new() };
    if is_alone {
        shared.serve(0, true, &work);
    } else {
        pool.broadcast(|thread| shared.serve(thread.index(), false, &work));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool() -> rayon::ThreadPool {
        rayon::ThreadPoolBuilder::new().num_threads(4).build().unwrap()
    }

    #[test]
    fn every_item_finishes_a_round_before_any_starts_the_next() {
        let (mut items, mut rounds) = (vec![0u32; 13], 0..500);
        let plan = |items: &[&mut u32]| {
            assert!(items.len() == 13 && items.iter().all(|item| **item == rounds.start));
            rounds.next().map(|task| Round { task, is_light: task % 3 == 0 })
        };
        run(&pool(), &mut items, plan, |item, task| *item = task + 1);
        assert_eq!(items, [500; 13]);
    }

    #[test]
    #[should_panic(expected = "a bug in a node")]
    fn a_panic_ends_the_run_and_does_not_hang_it() {
        let plan = |_: &[&mut u32]| Some(Round { task: (), is_light: false });
        run(&pool(), &mut [0, 1, 2], plan, |item, ()| assert!(*item != 1, "a bug in a node"));
    }
}
