//! What the first machine and another say to each other, over TCP.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Mutex;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Underway;

/// How long the machines wait for each other at the start.
pub(super) const LONGEST_MEETING: Duration = Duration::from_secs(120);
pub(super) const MOST_GREETING_BYTES: u32 = 1 << 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub place: u16,
    pub plan: String,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Welcome {
    Admitted { wall_minus_monotonic_ns: u64, underway: Option<Underway> },
    Refused(String),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Up {
    Ping { sent_ns: u64 },
    Part(Vec<u8>),
    Letter(Vec<u8>),
    Failed(String),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Down {
    Pong { sent_ns: u64, there_ns: u64 },
    Decision(Vec<u8>),
}

/// Any thread may send, and one receives.
pub(super) struct Line {
    stream: TcpStream,
    sending: Mutex<()>,
}

impl Line {
    /// It fails once the other end has neither sent nor taken a byte for `patience`.
    pub fn new(stream: TcpStream, patience: Duration) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let line = Self { stream, sending: Mutex::new(()) };
        line.set_patience(patience).map(|()| line)
    }

    pub fn set_patience(&self, patience: Duration) -> io::Result<()> {
        self.stream.set_read_timeout(Some(patience))?;
        self.stream.set_write_timeout(Some(patience))
    }

    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
        let length = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
        frame[..4].copy_from_slice(&length.to_le_bytes());
        let _turn = self.sending.lock().expect("no holder panics");
        (&self.stream).write_all(&frame)
    }

    pub fn receive<T: DeserializeOwned>(&self, most_bytes: u32) -> io::Result<T> {
        let mut length = [0; 4];
        (&self.stream).read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        if length > most_bytes {
            return Err(io::Error::other("it is not a machine of a lab"));
        }
        let mut body = vec![0; length as usize];
        (&self.stream).read_exact(&mut body)?;
        postcard::from_bytes(&body).map_err(io::Error::other)
    }

    pub fn close(&self) {
        let _ = self.stream.shutdown(std::net::Shutdown::Both);
    }
}

/// Why a line has ended, for a person.
pub(super) fn ending(error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => "it fell silent".into(),
        io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => "its program ended".into(),
        _ => error.to_string(),
    }
}
