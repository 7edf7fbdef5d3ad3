//! A disk that loses power, and can be copied, damaged or wiped.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use evencast_clerk::Disk;
use rand::Rng;

const SECTOR: usize = 512;

#[derive(Clone, Default)]
struct State {
    durable: Option<Vec<u8>>,
    unsynced: Vec<(usize, Vec<u8>)>,
    syncs: u64,
    written: u64,
    is_failing: bool,
    /// The power will fail during the next sync.
    is_doomed: bool,
    is_off: bool,
}

/// Clones are the same disk.
#[derive(Clone, Default)]
pub struct SimDisk(Rc<RefCell<State>>);

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl State {
    fn settle(&mut self) {
        for (offset, bytes) in self.unsynced.drain(..) {
            write(self.durable.get_or_insert_default(), offset, &bytes);
        }
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        self.syncs += 1;
        self.is_off |= self.is_doomed;
        if self.is_failing || self.is_off { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl SimDisk {
    /// Another disk with the same contents, as a backup would have them.
    pub fn copy(&self) -> Self {
        let mut state = self.0.borrow().clone();
        state.settle();
        Self(Rc::new(RefCell::new(state)))
    }

    /// Each sector that was not synced is kept or lost by chance.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        let state = &mut *self.0.borrow_mut();
        for (offset, bytes) in state.unsynced.drain(..) {
            for (at, sector) in bytes.chunks(SECTOR).enumerate().filter(|_| rng.random_bool(0.7)) {
                write(state.durable.get_or_insert_default(), offset + at * SECTOR, sector);
            }
        }
        (state.is_doomed, state.is_off) = (false, false);
    }

    pub(crate) fn doom(&self) {
        self.0.borrow_mut().is_doomed = true;
    }

    pub(crate) fn is_off(&self) -> bool {
        self.0.borrow().is_off
    }

    pub fn set_failing(&self, is_failing: bool) {
        self.0.borrow_mut().is_failing = is_failing;
    }

    pub fn damage(&self, change: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.borrow_mut();
        state.settle();
        change(state.durable.get_or_insert_default());
    }

    pub fn size(&self) -> usize {
        self.0.borrow().durable.as_ref().map_or(0, Vec::len)
    }

    pub fn syncs(&self) -> u64 {
        self.0.borrow().syncs
    }

    pub fn written(&self) -> u64 {
        self.0.borrow().written
    }
}

impl Disk for SimDisk {
    fn read(&mut self) -> Option<Vec<u8>> {
        self.copy().0.take().durable
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.borrow_mut();
        state.begin_sync()?;
        (state.durable, state.unsynced) = (Some(bytes.to_vec()), Vec::new());
        state.written += bytes.len() as u64;
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.borrow_mut();
        state.unsynced.push((offset as usize, bytes.to_vec()));
        state.written += bytes.len() as u64;
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = self.0.borrow_mut();
        state.begin_sync()?;
        state.settle();
        Ok(())
    }
}
