//! TLS over a socket that never blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use mio::net::TcpStream;
use rustls::{ServerConfig, ServerConnection};

use crate::access::Access;
use crate::socket::Stream;

/// One record. No more is encrypted until the socket has taken it, so a client that reads nothing is soon known.
const RECORD_BYTES: usize = 16 * 1024;

pub fn config(access: &Access) -> Arc<ServerConfig> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    // A process's first random byte takes about 60 ms, for which the first handshake would hold up every client.
    let _ = provider.secure_random.fill(&mut [0]);
    let builder = ServerConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().expect("it has ciphers for both versions");
    let mut config = builder.with_no_client_auth().with_cert_resolver(Arc::new(access.clone()));
    // A ticket comes just as a client sends its request. Python's `websockets` does the two on different threads, and
    // then loses the request at times.
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// As with a bare socket, a short read or write means that the next must wait for an event.
pub struct TlsStream {
    session: ServerConnection,
    socket: TcpStream,
}

impl TlsStream {
    pub fn new(socket: TcpStream, config: &Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self { session: ServerConnection::new(Arc::clone(config)).map_err(io::Error::other)?, socket })
    }

    fn receive(&mut self) -> io::Result<()> {
        self.session.read_tls(&mut self.socket)?;
        let processed = self.session.process_new_packets();
        // The handshake's answer, or an alert. What is left goes with the next write.
        let _ = self.flush();
        processed.map(drop).map_err(io::Error::other)
    }
}

impl Read for TlsStream {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < out.len() {
            match self.session.reader().read(&mut out[filled..]) {
                Ok(count @ 1..) => filled += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => match self.receive() {
                    Err(error) if filled > 0 && error.kind() == ErrorKind::WouldBlock => break,
                    outcome => outcome?,
                },
                // Frames have lengths, so an end with no farewell cannot pass for a whole one.
                Ok(0) | Err(_) => break,
            }
        }
        Ok(filled)
    }
}

impl Write for TlsStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut taken = 0;
        loop {
            match self.flush() {
                Err(error) if taken > 0 && error.kind() == ErrorKind::WouldBlock => return Ok(taken),
                outcome => outcome?,
            }
            match self.session.writer().write(&bytes[taken..bytes.len().min(taken + RECORD_BYTES)])? {
                0 => return Ok(taken),
                count => taken += count,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}

impl AsRawFd for TlsStream {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Stream for TlsStream {
    fn end_output(&mut self) {
        self.session.send_close_notify();
        if self.flush().is_ok() {
            self.socket.end_output();
        }
    }

    fn unanswered_for(&self) -> std::time::Duration {
        self.socket.unanswered_for()
    }

    fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    fn holds_output(&self) -> bool {
        self.session.wants_write()
    }
}
