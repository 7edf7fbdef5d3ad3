//! Asks chronyd how far off the clock may be, as `chronyc tracking` does.
//!
//! It answers that to anyone on loopback, from a port that only root can open. Its figure is always fresh, where the
//! one that it leaves in the kernel can be a quarter of an hour old.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Duration;

use evencast_types::Instant;

const PORT: u16 = 323;
const ASK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_LIFE: Duration = Duration::from_secs(5);
/// Version 6, a request, and the command for tracking.
const REQUEST_HEAD: [u8; 6] = [6, 1, 0, 0, 0, 33];
/// Version 6, a reply to that command, of the kind that has tracking, with success.
const REPLY_HEAD: [u8; 10] = [6, 2, 0, 0, 0, 33, 0, 5, 0, 0];
/// A request must be as long as its reply.
const PACKET_BYTES: usize = 104;
/// Places in a reply.
const REFERENCE: usize = 28;
const LEAP_STATUS: usize = 54;
const MEASURED_AT_S: usize = 56;
const CORRECTION: usize = 68;
const ROOT_DELAY: usize = 92;
const ROOT_DISPERSION: usize = 96;
const UNSYNCHRONISED: u8 = 3;
/// Under `local`, chronyd follows no source and calls its own clock right.
const OWN_CLOCK: [u8; 4] = [127, 127, 1, 1];

#[derive(Default)]
pub struct Chrony {
    socket: Option<UdpSocket>,
    ask_at: Instant,
    /// The latest bound, and until when it is believed.
    answer: Option<(Duration, Instant)>,
    /// The second of chronyd's latest measurement, and how often that has changed.
    measured_at: [u8; 8],
    pub checks: u32,
}

impl Chrony {
    /// Never waits. None unless chronyd runs, and follows a source.
    pub fn poll(&mut self, now: Instant) -> Option<Duration> {
        let mut reply = [0; PACKET_BYTES];
        while self.socket.as_ref().is_some_and(|it| it.recv(&mut reply).is_ok_and(|n| n == PACKET_BYTES)) {
            self.answer = bound_in(&reply).map(|bound| (bound, now + ANSWER_LIFE));
            let at = *reply[MEASURED_AT_S..].first_chunk().expect("it lies inside the reply");
            self.checks +=
                u32::from(std::mem::replace(&mut self.measured_at, at) != at && self.answer.is_some());
        }
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY;
            // Most hosts that fail here just have no chronyd.
            let _ = self.ask();
        }
        self.answer.filter(|&(_, until)| now < until).map(|(bound, _)| bound)
    }

    fn ask(&mut self) -> io::Result<usize> {
        let socket = match &self.socket {
            Some(socket) => socket,
            None => {
                let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
                socket.connect((Ipv4Addr::LOCALHOST, PORT))?;
                socket.set_nonblocking(true)?;
                self.socket.insert(socket)
            }
        };
        let mut request = [0; PACKET_BYTES];
        request[..REQUEST_HEAD.len()].copy_from_slice(&REQUEST_HEAD);
        socket.send(&request)
    }
}

/// What is yet to be slewed, and how far chronyd's own idea of the time may be off.
fn bound_in(reply: &[u8; PACKET_BYTES]) -> Option<Duration> {
    let is_kept = reply.starts_with(&REPLY_HEAD)
        && reply[LEAP_STATUS + 1] != UNSYNCHRONISED
        && !reply[REFERENCE..].starts_with(&OWN_CLOCK);
    let seconds = |place: usize| {
        // Seven bits of exponent and 25 of coefficient, both signed.
        let word = i32::from_be_bytes(*reply[place..].first_chunk().expect("it lies inside the reply"));
        (f64::from(word << 7 >> 7) * 2f64.powi((word >> 25) - 25)).abs()
    };
    let bound = seconds(CORRECTION) + seconds(ROOT_DISPERSION) + seconds(ROOT_DELAY) / 2.0;
    Duration::try_from_secs_f64(bound).ok().filter(|_| is_kept)
}
