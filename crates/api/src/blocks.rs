//! The tape, for the parts of the server that look things up in it.

use std::ops::Range;

use evencast_replica::{Entry, ReadError, Reader};
use evencast_tape::Ledger;

pub trait Blocks {
    fn start(&self) -> u64;
    /// The first block that cannot be read yet.
    fn end(&self) -> u64;
    fn entry(&self, number: u64) -> Result<Entry, ReadError>;
    fn has_come(&self, number: u64) -> bool;
    fn awaited(&self) -> Range<u64>;
    /// The first block that it holds from this one on, or else where it ends.
    fn next_held(&self, number: u64) -> u64;
    /// The holes that it does not await.
    fn missing(&self) -> Vec<Range<u64>>;
    /// The roster of the block before this one, if the tape has a checkpoint between them.
    fn roster_at_checkpoint(&self, number: u64) -> Option<u32>;
}

impl Blocks for Reader {
    fn start(&self) -> u64 {
        self.numbers().start
    }

    fn end(&self) -> u64 {
        self.shown_end()
    }

    fn entry(&self, number: u64) -> Result<Entry, ReadError> {
        self.entry(number)
    }

    fn has_come(&self, number: u64) -> bool {
        self.has_come(number)
    }

    fn awaited(&self) -> Range<u64> {
        self.awaited()
    }

    fn next_held(&self, number: u64) -> u64 {
        self.next_held(number)
    }

    fn missing(&self) -> Vec<Range<u64>> {
        self.missing()
    }

    fn roster_at_checkpoint(&self, number: u64) -> Option<u32> {
        let ledger = Ledger::decode(&self.base(number).ok()?.read().ok()?)?;
        (ledger.blocks() == number).then_some(ledger.tip().roster.number)
    }
}

#[cfg(test)]
pub mod stand_in {
    use std::cell::{Cell, RefCell};

    use evencast_proto::batch::Batch;
    use evencast_tape::{Ballot, Block, Certificate, Certified, Ledger, RosterMark};
    use evencast_types::{Roster, Rules, WallTime};

    use super::*;

    /// Each entry is one block, and nobody has signed it.
    #[derive(Default)]
    pub struct Tape {
        entries: RefCell<Vec<Entry>>,
        /// Earlier blocks are retired.
        pub first: Cell<u64>,
        /// A block that the node has leapt over.
        pub awaited: Cell<Option<u64>>,
        /// A block that no peer has any more.
        pub gone: Cell<Option<u64>>,
        pub unreadable: Cell<Option<u64>>,
    }

    pub fn roster() -> Roster {
        Roster::new("test".into(), [0; 32], Rules::default(), Vec::new(), Vec::new()).unwrap()
    }

    impl Tape {
        pub fn push(&self, time: WallTime, roster_number: u32, batches: &[Batch]) {
            let place = |it: &Batch| {
                let (publisher, end, hash) = (it.header().publisher, it.header().end(), it.receipt().hash());
                evencast_tape::Entry { publisher, end, hash, time }
            };
            let (parent, hold_us, inherited, closed, writers, digest) = Default::default();
            let block = Block {
                number: (&self).end(),
                end: time,
                roster: RosterMark { number: roster_number, digest },
                entries: batches.iter().map(place).collect(),
                parent,
                hold_us,
                inherited,
                closed,
                writers,
            };
            let ballot =
                Ballot { height: 0, parent, grounds: digest, tip: Ledger::genesis(&roster()).tip().clone() };
            let certificate = Certificate { ballot, view: 0, parent_view: 0, signatures: Vec::new() };
            let entry = Entry::new(Certified { blocks: vec![block], certificate }, batches.to_vec());
            self.entries.borrow_mut().extend(entry);
        }
    }

    impl Blocks for &Tape {
        fn has_come(&self, number: u64) -> bool {
            !matches!(self.entry(number), Err(ReadError::NotYet))
        }

        fn awaited(&self) -> Range<u64> {
            self.awaited.get().map_or(0..0, |it| it..it + 1)
        }

        fn next_held(&self, number: u64) -> u64 {
            (number..self.end()).find(|&it| self.entry(it).is_ok()).unwrap_or(self.end())
        }

        fn missing(&self) -> Vec<Range<u64>> {
            self.gone.get().map(|it| it..it + 1).into_iter().collect()
        }

        fn roster_at_checkpoint(&self, _: u64) -> Option<u32> {
            None
        }

        fn start(&self) -> u64 {
            self.first.get()
        }

        fn end(&self) -> u64 {
            self.entries.borrow().len() as u64
        }

        fn entry(&self, number: u64) -> Result<Entry, ReadError> {
            match self.first.get() {
                first if number < first => Err(ReadError::TooOld { first }),
                _ if self.awaited.get() == Some(number) => Err(ReadError::NotYet),
                _ if self.gone.get() == Some(number) => Err(ReadError::TooOld { first: number + 1 }),
                _ if self.unreadable.get() == Some(number) => {
                    Err(std::io::Error::other("a bad sector").into())
                }
                _ => self.entries.borrow().get(number as usize).cloned().ok_or(ReadError::NotYet),
            }
        }
    }
}
