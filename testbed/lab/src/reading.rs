//! Reads a run's orders from the tape. It keeps up while they flow, since a node keeps only so much of a long tape.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_client::{Block, Tape, Target};
use evencast_world::Order;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::run::TICK;

/// A node that takes longer than this over one block counts as lacking it.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    next: u64,
    /// Each of the run's orders that is on the tape, and whether it is marked late.
    pub taped: Vec<(usize, bool)>,
    /// Why it got no further, if it did not get to the end.
    pub stopped: Option<String>,
}

impl Reading {
    pub fn from_block(next: u64) -> Self {
        Self { next, ..Self::default() }
    }

    /// Reads on up to block `last`, from each of `targets` in turn until one has given it.
    pub async fn go_on(&mut self, targets: &[Target], last: u64, orders: &[Order]) {
        for target in targets {
            let span = (self.next, last);
            let note = |block: Block| {
                self.taped.extend(genuine(&block, orders));
                self.next = block.number + 1;
            };
            let Err(why) = read_blocks(target.clone(), span, note).await else { return self.stopped = None };
            self.stopped = Some(format!("no node gave block {}: {why}", self.next));
        }
    }
}

/// A reading that goes on by itself, until it is stopped or dropped.
pub(crate) struct Follower(oneshot::Sender<()>, JoinHandle<Reading>);

impl Follower {
    pub fn start(mut reading: Reading, targets: Vec<Target>, orders: Arc<[Order]>) -> std::io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().spawn(move || {
            let follow = async {
                loop {
                    reading.go_on(&targets, u64::MAX, &orders).await;
                    sleep(TICK).await;
                }
            };
            runtime.block_on(async {
                tokio::select! {
                    () = follow => {}
                    _ = stopped => {}
                }
            });
            reading
        })?;
        Ok(Self(stop, thread))
    }

    pub fn stop(self) -> Reading {
        drop(self.0);
        self.1.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn genuine(block: &Block, orders: &[Order]) -> impl Iterator<Item = (usize, bool)> {
    block.orders.iter().filter_map(|taped| {
        let index = usize::try_from(taped.id.0).ok()?;
        let sent = orders.get(index)?;
        (sent.publisher == taped.publisher && sent.matches(&taped.bytes)).then_some((index, taped.late))
    })
}

/// Stops at the first block that does not come.
pub(crate) async fn read_blocks(
    target: Target,
    (first, last): (u64, u64),
    mut take: impl FnMut(Block),
) -> anyhow::Result<()> {
    let mut tape = timeout(PATIENCE, Tape::connect(target, Some(first))).await??;
    while tape.cursor() <= last {
        take(timeout(PATIENCE, tape.next()).await??);
    }
    Ok(())
}
