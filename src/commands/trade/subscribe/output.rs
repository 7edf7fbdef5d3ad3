//! Standard output, with a count of how much of it the reader has taken.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use evencast_sys::host::queues;
use evencast_types::LATE_AFTER;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, OFlag, fallocate, fcntl};
use nix::libc;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{SockaddrStorage, getsockname};

/// A pipe that has room takes so much at once and in one piece.
pub const WRITE_BYTES: usize = 4096;
const ROOM_POLL_MS: u8 = 20;
const LONGEST_LINE_BYTES: i32 = 32 << 10;
/// Several times what the kernel holds for a terminal's reader.
const TERMINAL_BYTES: u64 = 64 << 10;
/// Each command that writes to a file has a lock on this byte. No file is so long, and no other program locks it alone.
const WRITERS_BYTE: libc::off_t = libc::off_t::MAX - 1;

pub struct Output {
    pub file: File,
    is_file: bool,
    is_terminal: bool,
    written_bytes: AtomicU64,
    taken_bytes: AtomicU64,
    is_given_up: AtomicBool,
    is_mid_line: AtomicBool,
}

impl Output {
    pub fn standard() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (written_bytes, taken_bytes, is_given_up, is_mid_line) = Default::default();
        Ok(Self {
            is_file: file.metadata()?.is_file(),
            file,
            is_terminal: io::stdout().is_terminal(),
            written_bytes,
            taken_bytes,
            is_given_up,
            is_mid_line,
        })
    }

    pub fn is_pipe(&self) -> bool {
        self.file.metadata().is_ok_and(|it| it.file_type().is_fifo())
    }

    /// It keeps its bytes when its reader goes, and may get another.
    pub fn is_named_pipe(&self) -> bool {
        self.is_pipe() && std::fs::read_link(self.path()).is_ok_and(|it| it.is_absolute())
    }

    fn path(&self) -> String {
        format!("/proc/self/fd/{}", self.file.as_raw_fd())
    }

    /// For reading, if it is a file that this user may read.
    pub fn open_file(&self) -> Option<File> {
        self.is_file.then(|| File::open(self.path()).ok())?
    }

    /// So that a full disk refuses the next write to a file whole, and cuts no line. Not every file system can.
    fn reserve(&self, bytes: usize) -> io::Result<()> {
        let end = self.file.metadata()?.len();
        match fallocate(&self.file, FallocateFlags::FALLOC_FL_KEEP_SIZE, end as _, bytes as _) {
            Err(full @ (Errno::ENOSPC | Errno::EDQUOT)) => Err(full.into()),
            _ => Ok(()),
        }
    }

    pub fn open_pipe(&self) -> io::Result<File> {
        File::options().read(true).custom_flags(OFlag::O_NONBLOCK.bits()).open(self.path())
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

    /// The other host holds any amount that its program has not read.
    pub fn is_remote(&self) -> bool {
        getsockname::<SockaddrStorage>(self.file.as_raw_fd()).is_ok_and(|it| it.as_unix_addr().is_none())
    }

    /// So many of the bytes that seem taken may be unread, since a terminal does not tell.
    pub fn hidden_bytes(&self) -> u64 {
        if self.is_terminal { TERMINAL_BYTES } else { 0 }
    }

    /// As after `2>&1`.
    pub fn is_standard_error_too(&self) -> io::Result<bool> {
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        Ok(identity(&self.file)? == identity(&io::stderr().as_fd().try_clone_to_owned()?.into())?)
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

    /// From now on, a write that finds no room fails as if the reader had gone.
    pub fn give_up(&self) {
        self.is_given_up.store(true, SeqCst);
    }

    /// Reads all that lies in the pipe in one step, so that its reader gets none of it. It fails on a socket that holds
    /// anything, and on another user's pipe.
    pub fn empty_pipe(&self) -> io::Result<Vec<u8>> {
        if queues::unread_bytes(&self.file)? == 0 {
            return Ok(Vec::new());
        }
        let mut pipe = self.open_pipe()?;
        let mut unread = vec![0; fcntl(&self.file, FcntlArg::F_GETPIPE_SZ)? as usize];
        let count = match pipe.read(&mut unread) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            count => count?,
        };
        unread.truncate(count);
        Ok(unread)
    }

    /// Into an empty pipe, which may be smaller than a line.
    pub fn write_last(&self, bytes: &[u8]) -> io::Result<()> {
        if fcntl(&self.file, FcntlArg::F_GETPIPE_SZ).is_ok_and(|room| (room as usize) < bytes.len()) {
            fcntl(&self.file, FcntlArg::F_SETPIPE_SZ(bytes.len() as i32))?;
        }
        (&self.file).write_all(bytes)
    }

    pub fn has_lost_its_reader(&self) -> bool {
        queues::is_unread_for_good(&self.file)
    }
}

/// Marks this command as one that writes to `file`, while that is open. False if another does, whose last line may be
/// under way.
pub fn join_writers(file: &File) -> bool {
    let lock = |kind: libc::c_int| libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: WRITERS_BYTE,
        l_len: 1,
        l_pid: 0,
    };
    let mut other = lock(libc::F_WRLCK);
    let is_held = fcntl(file, FcntlArg::F_OFD_GETLK(&mut other)).is_ok()
        && other.l_type != libc::F_UNLCK as libc::c_short;
    let _ = fcntl(file, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK)));
    !is_held || other.l_start != WRITERS_BYTE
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
        while !has_room(&self.file) {
            if self.is_given_up.load(SeqCst) {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
        }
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
