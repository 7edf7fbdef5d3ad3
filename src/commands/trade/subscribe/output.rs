//! Standard output, with a count of how much of it the reader has taken.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use evencast_sys::host::queues;
use evencast_types::LATE_AFTER;
use nix::fcntl::{FcntlArg, OFlag, fcntl};

pub struct Output {
    pub file: File,
    written_bytes: AtomicU64,
    taken_bytes: AtomicU64,
}

impl Output {
    pub fn standard() -> io::Result<Self> {
        let file = io::stdout().as_fd().try_clone_to_owned()?.into();
        Ok(Self { file, written_bytes: 0.into(), taken_bytes: 0.into() })
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(SeqCst)
    }

    /// A write that is under way makes it too low, and nothing makes it too high.
    pub fn taken_bytes(&self) -> u64 {
        let written = self.written_bytes();
        let taken = queues::unread_bytes(&self.file).map_or(0, |unread| written.saturating_sub(unread));
        self.taken_bytes.fetch_max(taken, SeqCst).max(taken)
    }

    /// Lets a write that is blocked end. It fails on anything but a pipe.
    pub fn enlarge_pipe(&self) -> io::Result<()> {
        let bytes = fcntl(&self.file, FcntlArg::F_GETPIPE_SZ)?;
        Ok(fcntl(&self.file, FcntlArg::F_SETPIPE_SZ(bytes.saturating_mul(2).max(1 << 16))).map(drop)?)
    }

    /// Reads all that lies in the pipe in one step, so that its reader gets none of it.
    pub fn empty_pipe(&self) -> io::Result<Vec<u8>> {
        let path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let mut pipe = File::options().read(true).custom_flags(OFlag::O_NONBLOCK.bits()).open(path)?;
        let mut unread = vec![0; fcntl(&self.file, FcntlArg::F_GETPIPE_SZ)? as usize];
        let count = pipe.read(&mut unread)?;
        unread.truncate(count);
        Ok(unread)
    }

    pub fn has_lost_its_reader(&self) -> bool {
        queues::is_unread_for_good(&self.file)
    }
}

/// Tells whether the reader keeps up, since an order that goes behind stale lines will wait as they have.
#[derive(Default)]
pub struct Pace {
    /// The end of the oldest line that may be unread, and when it was printed.
    oldest: Option<(u64, Instant)>,
}

impl Pace {
    pub fn handle_printed(&mut self, end_bytes: u64) {
        self.oldest.get_or_insert_with(|| (end_bytes, Instant::now()));
    }

    pub fn is_behind(&mut self, out: &Output) -> bool {
        let is_stale = self.oldest.is_some_and(|(_, printed)| printed.elapsed() > LATE_AFTER);
        is_stale && self.oldest.take_if(|(end_bytes, _)| *end_bytes <= out.taken_bytes()).is_none()
    }
}

impl Write for &Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = (&self.file).write(bytes)?;
        self.written_bytes.fetch_add(count as u64, SeqCst);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
