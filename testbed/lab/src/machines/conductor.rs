//! The first machine's side: it tells the time, collects the others' parts, and notices who is lost.

use std::collections::VecDeque;
use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{bail, ensure};
use evencast_netns::{monotonic_ns, wall_minus_monotonic_ns};

use super::Underway;
use super::line::{Down, Hello, LONGEST_MEETING, Line, MOST_GREETING_BYTES, Up, Welcome, ending};

/// A machine is lost after this long a silence, and counts as down from when the silence began.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

/// After the orders, all send their records at once, and one may wait long for its share of the link.
const LONGEST_STALL: Duration = Duration::from_secs(45);

/// A time in which a machine was lost.
#[derive(Clone, Debug)]
pub struct Outage {
    pub machine: u16,
    /// When it was last heard.
    pub from_ns: u64,
    /// When it came back, if it did.
    pub until_ns: Option<u64>,
    pub why: String,
}

#[derive(Default)]
struct Seat {
    line: Option<Arc<Line>>,
    heard_ns: u64,
    parts: VecDeque<Vec<u8>>,
}

#[derive(Default)]
struct State {
    /// By place. The first stays empty.
    seats: Vec<Seat>,
    has_met: bool,
    /// Why a machine was turned away from the meeting.
    misfit: Option<String>,
    underway: Option<Underway>,
    outages: Vec<Outage>,
    letters: Vec<Vec<u8>>,
}

impl State {
    fn lose(&mut self, machine: u16, why: String) {
        let seat = &mut self.seats[usize::from(machine)];
        if let Some(line) = seat.line.take() {
            line.close();
            self.outages.push(Outage { machine, from_ns: seat.heard_ns, until_ns: None, why });
        }
    }

    fn absent(&self) -> Vec<usize> {
        (1..self.seats.len()).filter(|&place| self.seats[place].heard_ns == 0).collect()
    }
}

pub(super) struct Conductor {
    plan: String,
    state: Mutex<State>,
    changed: Condvar,
}

impl Conductor {
    pub fn new(machines: usize, plan: String) -> Arc<Self> {
        let state = State { seats: (0..machines).map(|_| Seat::default()).collect(), ..State::default() };
        Arc::new(Self { plan, state: Mutex::new(state), changed: Condvar::new() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    /// Returns once every machine has come, and goes on listening for any that come back.
    pub fn receive_all(self: &Arc<Self>, listener: TcpListener) -> anyhow::Result<()> {
        let this = self.clone();
        std::thread::Builder::new().name("lab-door".into()).spawn(move || {
            for stream in listener.incoming().flatten() {
                let this = this.clone();
                let _ = std::thread::Builder::new().name("lab-line".into()).spawn(move || this.serve(stream));
            }
        })?;
        let is_waiting = |state: &mut State| state.misfit.is_none() && !state.absent().is_empty();
        let waited = self.changed.wait_timeout_while(self.state(), LONGEST_MEETING, is_waiting);
        let mut state = waited.expect("no holder panics").0;
        if let Some(misfit) = &state.misfit {
            bail!("{misfit}");
        }
        ensure!(
            state.absent().is_empty(),
            "machines {:?} did not come in {LONGEST_MEETING:?}",
            state.absent()
        );
        state.has_met = true;
        Ok(())
    }

    fn serve(&self, stream: TcpStream) -> io::Result<()> {
        let line = Arc::new(Line::new(stream, LONGEST_SILENCE)?);
        let hello: Hello = line.receive(MOST_GREETING_BYTES)?;
        let is_admitted = self.admit(&hello, &line);
        self.changed.notify_all();
        if !is_admitted? {
            return Ok(());
        }
        loop {
            let message = line.receive(u32::MAX);
            let there_ns = monotonic_ns();
            if let Ok(Up::Ping { sent_ns }) = message {
                // If this fails, so does the next read.
                let _ = line.send(&Down::Pong { sent_ns, there_ns });
            }
            let mut state = self.state();
            let seat = &mut state.seats[usize::from(hello.place)];
            if !seat.line.as_ref().is_some_and(|held| Arc::ptr_eq(held, &line)) {
                return Ok(());
            }
            if message.is_ok() {
                seat.heard_ns = there_ns;
            }
            match message {
                Ok(Up::Ping { .. }) => continue,
                Ok(Up::Part(part)) => seat.parts.push_back(part),
                Ok(Up::Letter(letter)) => state.letters.push(letter),
                Ok(Up::Failed(why)) => state.lose(hello.place, why),
                Err(error) => state.lose(hello.place, ending(&error)),
            }
            self.changed.notify_all();
        }
    }

    fn admit(&self, hello: &Hello, line: &Arc<Line>) -> io::Result<bool> {
        let (place, mut state) = (hello.place, self.state());
        let refusal = match state.seats.get(usize::from(place)).filter(|_| place > 0) {
            _ if hello.plan != self.plan => Some(format!(
                "machine {place} was given other options than the first.\nIt has    {}\nThe first {}",
                hello.plan, self.plan
            )),
            None => Some(format!("there is no place {place} to take")),
            Some(seat) if !state.has_met && seat.line.is_some() => {
                Some(format!("two machines were given --place {place}"))
            }
            Some(_) if state.has_met && state.underway.is_none() => {
                Some("a machine can come back only while orders flow".into())
            }
            Some(_) => None,
        };
        if let Some(refusal) = refusal {
            line.send(&Welcome::Refused(refusal.clone()))?;
            state.misfit = Some(refusal);
            return Ok(false);
        }
        let underway = state.underway;
        line.send(&Welcome::Admitted { wall_minus_monotonic_ns: wall_minus_monotonic_ns(), underway })?;
        state.lose(place, "it fell silent".into());
        let now_ns = monotonic_ns();
        if let Some(outage) = state.outages.iter_mut().rfind(|outage| outage.machine == place) {
            outage.until_ns = Some(now_ns);
        }
        state.seats[usize::from(place)] =
            Seat { line: Some(line.clone()), heard_ns: now_ns, parts: VecDeque::new() };
        Ok(true)
    }

    pub fn set_underway(&self, underway: Option<Underway>) {
        let mut state = self.state();
        state.underway = underway;
        let patience = if underway.is_some() { LONGEST_SILENCE } else { LONGEST_STALL };
        // A line that refuses this has ended.
        state.seats.iter().flat_map(|seat| &seat.line).for_each(|line| drop(line.set_patience(patience)));
    }

    pub fn outages(&self) -> Vec<Outage> {
        self.state().outages.clone()
    }

    pub fn await_parts(&self) -> Vec<Vec<u8>> {
        let is_due = |seat: &Seat| seat.line.is_some() && seat.parts.is_empty();
        let waited = self.changed.wait_while(self.state(), |state| state.seats.iter().any(is_due));
        waited.expect("no holder panics").seats.iter_mut().filter_map(|seat| seat.parts.pop_front()).collect()
    }

    pub fn announce(&self, decision: Vec<u8>) {
        let lines: Vec<_> = self.state().seats.iter().filter_map(|seat| seat.line.clone()).collect();
        let decision = Down::Decision(decision);
        // A line that fails here fails for its reader too.
        lines.iter().for_each(|line| drop(line.send(&decision)));
    }

    pub fn keep_letter(&self, letter: Vec<u8>) {
        self.state().letters.push(letter);
    }

    pub fn take_letters(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.state().letters)
    }
}
