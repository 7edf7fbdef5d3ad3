//! A socket whose reader never sleeps, so that the node has nobody to wake. See `journal/spinning-subscriber.md`.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// They take about 50 us. The runtime's other tasks and its timers then get a turn.
const LOOKS_PER_TURN: usize = 128;
/// Each read first fills this much with zeros.
const MOST_READ_BYTES: usize = 16 * 1024;

/// The socket does not block, and the runtime does not watch it.
pub(crate) struct Spinning<S>(pub S);

/// A socket that is not ready has its task run again at once.
fn polled<T>(context: &Context<'_>, outcome: io::Result<T>) -> Poll<io::Result<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
        outcome => Poll::Ready(outcome),
    }
}

impl<S: Read + AsFd + Unpin> AsyncRead for Spinning<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = out.initialize_unfilled_to(out.remaining().min(MOST_READ_BYTES));
        // A read would lock the socket against the node's write, and a look does not.
        let mut watched = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
        let is_ready = (0..LOOKS_PER_TURN).any(|_| poll(&mut watched, PollTimeout::ZERO) != Ok(0));
        let count = if is_ready { self.0.read(room) } else { Err(io::ErrorKind::WouldBlock.into()) };
        polled(context, count).map_ok(|count| out.advance(count))
    }
}

impl<S: Write + Unpin> AsyncWrite for Spinning<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        polled(context, self.0.write(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// A connection ends by being dropped.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
