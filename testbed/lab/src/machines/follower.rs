//! The side of every machine but the first.

use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use evencast_netns::monotonic_ns;

use super::Underway;
use super::line::{Down, Hello, LONGEST_MEETING, Line, MOST_GREETING_BYTES, Up, Welcome, ending};
use super::steering::{ClockError, PING_EVERY, Steering};

const CALL_EVERY: Duration = Duration::from_millis(200);
const CALL_LIMIT: Duration = Duration::from_secs(2);
/// No ping gets past a large record, so the first machine is silent for as long as one takes.
const LONGEST_SILENCE: Duration = Duration::from_secs(180);

/// The first machine may not be listening yet.
pub(super) fn call(first: SocketAddr) -> anyhow::Result<TcpStream> {
    let give_up = Instant::now() + LONGEST_MEETING;
    loop {
        match TcpStream::connect_timeout(&first, CALL_LIMIT) {
            Err(_) if Instant::now() < give_up => std::thread::sleep(CALL_EVERY),
            outcome => return outcome.with_context(|| format!("reaching the first machine at {first}")),
        }
    }
}

pub(super) struct Follower {
    line: Line,
    decisions: Mutex<Receiver<Vec<u8>>>,
    steering: Mutex<Steering>,
    ending: OnceLock<String>,
    /// The first machine's.
    pub wall_minus_monotonic_ns: u64,
    pub returned_to: Option<Underway>,
}

impl Follower {
    /// Returns once `offset_ns` is set, and keeps it so.
    pub fn start(
        stream: TcpStream,
        place: u16,
        plan: String,
        offset_ns: &'static AtomicI64,
    ) -> anyhow::Result<Arc<Self>> {
        let line = Line::new(stream, LONGEST_SILENCE)?;
        line.send(&Hello { place, plan })?;
        let welcome = line.receive(MOST_GREETING_BYTES).map_err(|error| gone(&ending(&error)))?;
        let (wall_minus_monotonic_ns, returned_to) = match welcome {
            Welcome::Admitted { wall_minus_monotonic_ns, underway } => (wall_minus_monotonic_ns, underway),
            Welcome::Refused(why) => bail!("{why}"),
        };
        let (decided, decisions) = channel();
        let (decisions, steering, ending) = (decisions.into(), Mutex::default(), OnceLock::new());
        let this = Arc::new(Self { line, decisions, steering, ending, wall_minus_monotonic_ns, returned_to });

        let (listener, pinger) = (this.clone(), this.clone());
        std::thread::Builder::new()
            .name("lab-line".into())
            .spawn(move || listener.listen(&decided, offset_ns))?;
        std::thread::Builder::new().name("lab-clock".into()).spawn(move || {
            while pinger.send(&Up::Ping { sent_ns: monotonic_ns() }).is_ok() {
                std::thread::sleep(PING_EVERY);
            }
        })?;
        while !this.steering().is_set() {
            std::thread::sleep(PING_EVERY);
            this.check()?;
        }
        Ok(this)
    }

    fn listen(&self, decided: &Sender<Vec<u8>>, offset_ns: &AtomicI64) {
        loop {
            match self.line.receive(u32::MAX) {
                Ok(Down::Pong { sent_ns, there_ns }) => {
                    let back_ns = monotonic_ns();
                    offset_ns.store(self.steering().learn(sent_ns, there_ns, back_ns), Ordering::Relaxed);
                }
                Ok(Down::Decision(decision)) => drop(decided.send(decision)),
                Err(error) => return drop(self.ending.set(ending(&error))),
            }
        }
    }

    fn steering(&self) -> MutexGuard<'_, Steering> {
        self.steering.lock().expect("no holder panics")
    }

    pub fn take_clock_error(&self) -> ClockError {
        self.steering().take_error()
    }

    pub fn check(&self) -> anyhow::Result<()> {
        self.ending.get().map_or(Ok(()), |why| Err(gone(why)))
    }

    pub fn send(&self, message: &Up) -> anyhow::Result<()> {
        self.line.send(message).map_err(|error| gone(&ending(&error)))
    }

    pub fn await_decision(&self) -> anyhow::Result<Vec<u8>> {
        let decision = self.decisions.lock().expect("no holder panics").recv();
        decision.map_err(|_| gone(self.ending.get().map_or("", String::as_str)))
    }
}

fn gone(why: &str) -> anyhow::Error {
    anyhow!("the first machine has gone, or has given this one up: {why}")
}
