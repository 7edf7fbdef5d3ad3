//! Where the lines go, with a count of how many bytes have left it.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use evencast_sys::host::queues;
use evencast_types::LATE_AFTER;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, fallocate, fcntl};
use nix::poll::{PollFd, PollFlags, poll};

/// A pipe that has room takes so much at once and in one piece.
pub const WRITE_BYTES: usize = 4096;
const ROOM_POLL_MS: u8 = 20;
const LONGEST_LINE_BYTES: i32 = 32 << 10;

pub struct Output {
    file: File,
    is_file: bool,
    written_bytes: AtomicU64,
    taken_bytes: AtomicU64,
    is_mid_line: AtomicBool,
}

impl Output {
    pub fn new(file: File) -> io::Result<Self> {
        let (written_bytes, taken_bytes, is_mid_line) = Default::default();
        Ok(Self { is_file: file.metadata()?.is_file(), file, written_bytes, taken_bytes, is_mid_line })
    }

    fn path(&self) -> String {
        format!("/proc/self/fd/{}", self.file.as_raw_fd())
    }

    /// Ends a line that a crash has cut, so that it does not swallow the next.
    pub fn begin_on_a_new_line(&self) -> io::Result<()> {
        let Some(at) = self.file.metadata()?.len().checked_sub(1).filter(|_| self.is_file) else {
            return Ok(());
        };
        let (readable, mut last) = (File::open(self.path()), [0]);
        let is_ended = readable.and_then(|it| it.read_exact_at(&mut last, at)).is_err() || last == *b"\n";
        if is_ended { Ok(()) } else { writeln!(&self.file) }
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    /// So that a full disk refuses the next write to a file whole, and cuts no line. Not every file system can.
    fn reserve(&self, bytes: usize) -> io::Result<()> {
        let end = self.file.metadata()?.len();
        match fallocate(&self.file, FallocateFlags::FALLOC_FL_KEEP_SIZE, end as _, bytes as _) {
            Err(full @ (Errno::ENOSPC | Errno::EDQUOT)) => Err(full.into()),
            _ => Ok(()),
        }
    }

    /// A long line goes in pieces.
    pub fn is_mid_line(&self) -> bool {
        self.is_mid_line.load(SeqCst)
    }

    /// For the rest of any line.
    pub fn enlarge_pipe(&self) -> io::Result<()> {
        let room = fcntl(&self.file, FcntlArg::F_GETPIPE_SZ)?;
        Ok(fcntl(&self.file, FcntlArg::F_SETPIPE_SZ(room + LONGEST_LINE_BYTES)).map(drop)?)
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(SeqCst)
    }

    /// A write that is under way, or another program's, makes it too low. Nothing makes it too high.
    pub fn taken_bytes(&self) -> u64 {
        let written = self.written_bytes();
        let taken = queues::unread_bytes(&self.file).map_or(0, |unread| written.saturating_sub(unread));
        self.taken_bytes.fetch_max(taken, SeqCst).max(taken)
    }

    pub fn has_lost_its_reader(&self) -> bool {
        queues::is_unread_for_good(&self.file)
    }
}

/// Tells whether the reader keeps up, since an order that goes behind stale lines will wait as they have.
#[derive(Default)]
pub struct Pace {
    /// The end of each line that may be unread, and when it was printed.
    lines: VecDeque<(u64, Instant)>,
}

impl Pace {
    pub fn handle_printed(&mut self, now: Instant, end_bytes: u64) {
        self.lines.push_back((end_bytes, now));
    }

    pub fn is_behind(&mut self, now: Instant, taken_bytes: impl FnOnce() -> u64) -> bool {
        let is_stale = |&(_, printed): &(u64, Instant)| now - printed > LATE_AFTER;
        if self.lines.front().is_some_and(is_stale) {
            let taken_bytes = taken_bytes();
            while self.lines.pop_front_if(|(end_bytes, _)| *end_bytes <= taken_bytes).is_some() {}
        }
        self.lines.front().is_some_and(is_stale)
    }
}

/// Whether a short write would end at once, if only with an error. It waits a moment for that.
pub fn has_room(out: impl AsFd) -> bool {
    poll(&mut [PollFd::new(out.as_fd(), PollFlags::POLLOUT)], ROOM_POLL_MS) == Ok(1)
}

impl Write for &Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Whoever made the output may have set it not to block.
        while !self.is_file && !has_room(&self.file) {}
        let most = if self.is_file { self.reserve(bytes.len()).map(|()| bytes.len())? } else { WRITE_BYTES };
        let count = (&self.file).write(&bytes[..bytes.len().min(most)])?;
        self.is_mid_line.store(!bytes[..count].ends_with(b"\n"), SeqCst);
        self.written_bytes.fetch_add(count as u64, SeqCst);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_is_behind_until_it_has_taken_every_stale_line() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        (1..=3).for_each(|line| pace.handle_printed(start, 100 * line));
        let later = start + 2 * LATE_AFTER;
        assert_eq!(
            [0, 100, 200, 300].map(|taken| pace.is_behind(later, || taken)),
            [true, true, true, false]
        );
    }
}
