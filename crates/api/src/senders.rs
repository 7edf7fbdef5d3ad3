//! Which token sent each order that has an id of its trader's own, so that another token's order under the same id
//! does not pass for a retry. See `journal/bugs/125.1-two-tokens-share-an-order.md`.

mod file;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc::SyncSender;

use crate::access::{Access, Sender};

/// The oldest runs beyond these are forgotten. An order whose sender is unknown is anyone's to retry, if they say so.
const MOST_RUNS: usize = 1 << 20;

/// One sender has sent all the orders numbered `first..end` that have ids of their traders' own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    first: u64,
    end: u64,
    sender: Sender,
}

pub struct Senders {
    access: Access,
    /// By their first numbers.
    runs: BTreeMap<u64, Run>,
    /// The run that the last order joined. None before this start's first, since a release that keeps no senders may
    /// have run meanwhile.
    open: Option<Run>,
    unsaved: Vec<Run>,
    saver: Option<SyncSender<Vec<Run>>>,
}

impl Senders {
    /// With no `path`, nothing outlasts a restart.
    pub fn open(access: Access, path: Option<PathBuf>) -> io::Result<Self> {
        let saved = path.as_deref().map(file::read).unwrap_or_default();
        let saver = path.map(file::start_saver).transpose()?;
        let mut senders = Self { access, runs: BTreeMap::new(), open: None, unsaved: Vec::new(), saver };
        for run in saved {
            senders.insert(run);
        }
        Ok(senders)
    }

    /// The core has published an order. `sender` is `None` if the node asks for no token.
    pub fn handle_new(&mut self, sequence: u64, sender: Option<Sender>) {
        let open = self.open.take().filter(|it| Some(it.sender) == sender);
        let Some(sender) = sender else { return };
        let run = Run { first: open.map_or(sequence, |it| it.first), end: sequence + 1, sender };
        self.insert(run);
        push(&mut self.unsaved, run);
        self.open = Some(run);
    }

    /// Whether the order with that number may be `sender`'s own. A token that has been withdrawn may have been
    /// renewed under another name, so an order that says that it is a retry can take over from it.
    pub fn may_have_sent(&self, sender: Sender, sequence: u64, is_retry: bool) -> bool {
        let run = self.runs.range(..=sequence).next_back().map(|it| it.1).filter(|it| sequence < it.end);
        run.map_or(is_retry, |it| it.sender == sender || is_retry && !self.access.gate().admits(it.sender))
    }

    /// It never waits for the disk. While that hangs, the node takes no orders.
    pub fn save(&mut self) {
        if !self.unsaved.is_empty() {
            let runs = std::mem::take(&mut self.unsaved);
            let _ = self.saver.as_ref().map(|it| it.try_send(runs));
        }
    }

    fn insert(&mut self, run: Run) {
        self.runs.insert(run.first, run);
        if self.runs.len() > MOST_RUNS {
            self.runs.pop_first();
        }
    }
}

/// A run that has grown takes the place of its shorter self.
fn push(runs: &mut Vec<Run>, run: Run) {
    runs.pop_if(|last| last.first == run.first);
    runs.push(run);
}
