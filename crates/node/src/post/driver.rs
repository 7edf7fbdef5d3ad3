//! A post's core thread: it feeds the state machine, and carries out what that decides.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use evencast_config::PostConfig;
use evencast_proto::post::{Post, PostOutput};
use evencast_proto::{Burst, MAX_DATAGRAM_BYTES, Production};
use evencast_roster::is_letter;
use evencast_sys::host::{Inbox, clock};
use evencast_types::Instant;

use super::estimator;
use super::status::{Board, Status, Totals};
use super::time_source::TimeSource;
use crate::clocks::Clocks;
use crate::overload::Overload;
use crate::parts::OnBurst;
use crate::probing::Probing;
use crate::reporter::{Embargo, HOLD_MARGIN};
use crate::sender::Sender;
use crate::shared::Shared;
use crate::status::SocketCounters;

const DATAGRAMS_PER_TURN: usize = 64;
const ROUND: Duration = Duration::from_millis(50);

pub struct Driver {
    pub post: Post<Production>,
    pub config: PostConfig,
    pub overload: Overload,
    /// The venue's longest delay.
    pub longest_hold: Duration,
    pub dice: Option<[u8; 32]>,
    pub clocks: Clocks,
    pub on_burst: Option<OnBurst>,
    pub time_source: TimeSource,
    pub sender: Sender<Burst<Production>>,
    pub probing: Probing,
    pub shared: Arc<Shared>,
    pub status: Status,
    pub board: Arc<Board>,
}

impl Driver {
    /// What it has booked still leaves after it returns, since dropping the sender waits for that.
    pub fn run(mut self) -> anyhow::Result<()> {
        clock::tighten_timer_slack();
        let (shared, started) = (Arc::clone(&self.shared), clock::mono());
        let mut sleeper = shared.waker.sleeper([shared.wire.socket.as_fd(), self.probing.as_fd()])?;
        let mut inbox = Inbox::new(DATAGRAMS_PER_TURN, MAX_DATAGRAM_BYTES + 1);
        let (mut counters, mut totals, mut next_round) =
            (SocketCounters::default(), Embargo::default(), started);
        while !shared.is_stopping.load(Ordering::Acquire) {
            let [has_datagrams, has_icmp] =
                sleeper.wait(Some(self.post.poll_timeout().min(next_round)))?.sources;
            if has_datagrams {
                self.receive(&mut inbox, &mut counters);
            }
            if has_icmp {
                self.probing.receive(&mut counters, |arrived, packet| self.post.handle_icmp(arrived, packet));
            }
            let now = self.clocks.read();
            self.time_source.poll(now, |error| self.post.set_clock_error(error));
            self.post.set_clock_checks(self.time_source.checks());
            if let Some(roster) = shared.take_roster() {
                self.longest_hold = roster.rules().max_delay;
                self.status.is_listed = roster.site_at(*self.status.address.ip()).is_some();
                self.post.set_roster(now, Arc::clone(&roster));
                for owner in self.config.owners_in(&roster).unwrap_or_default() {
                    self.post.add_owner(owner.id, || estimator(&self.config, &roster, self.dice, now.mono));
                }
            }
            shared
                .roster_notes_out
                .take()
                .into_iter()
                .for_each(|(to, note)| self.post.send_roster_note(to, &note));
            if shared.roster_notes_in.post(|| self.post.poll_roster_note()) {
                shared.chores_waker.wake();
            }
            self.drain(&mut counters)?;
            if now.mono >= self.post.poll_timeout() {
                self.post.handle_timeout(self.clocks.read());
                self.drain(&mut counters)?;
            }
            if now.mono >= next_round {
                next_round = now.mono + ROUND;
                self.status.uptime_s = (now.mono - started).as_secs();
                self.report(now.mono, &counters, &mut totals);
            }
        }
        Ok(())
    }

    fn receive(&mut self, inbox: &mut Inbox, counters: &mut SocketCounters) {
        if self.shared.wire.socket.receive(inbox).is_err() {
            return counters.receive_errors += 1;
        }
        self.shared.letters.sort(inbox, &self.shared.chores_waker);
        for datagram in inbox.iter_mut().filter(|it| !is_letter(it.bytes)) {
            counters.datagrams_received += 1;
            counters.bytes_received += datagram.bytes.len() as u64;
            self.post.handle_datagram(self.clocks.of_host(datagram.arrived), datagram.bytes);
        }
    }

    fn drain(&mut self, counters: &mut SocketCounters) -> anyhow::Result<()> {
        while let Some(output) = self.post.poll_output(self.clocks.read()) {
            match output {
                PostOutput::Burst(mut burst) => {
                    self.on_burst.iter_mut().for_each(|on_burst| on_burst(&mut burst));
                    self.sender.send(burst)?;
                    self.sender.revise_costs().into_iter().for_each(|costs| self.post.set_costs(costs));
                }
                PostOutput::Datagram { to, bytes } => {
                    let report = self.shared.wire.socket.send([(to, &bytes[..])]);
                    counters.untimed_sent += report.sent as u64;
                    counters.untimed_refused_by_kernel += report.failed as u64;
                }
                PostOutput::Probe(probe) => {
                    let id = probe.id;
                    self.post.handle_probe_sent(id, self.probing.send(probe, counters));
                }
            }
        }
        Ok(())
    }

    fn report(&mut self, now: Instant, counters: &SocketCounters, totals: &mut Embargo<Totals>) {
        let (sender, lateness) = self.sender.counters();
        self.overload.judge(now, || (sender.clone(), lateness.clone()));
        self.status.uplink_doubt = **self.shared.uplink_doubt.load();
        self.post.set_late(self.overload.is_late() || self.status.uplink_doubt.is_some());
        let dropped = self.shared.wire.socket.dropped().unwrap_or(0).into();
        let sockets = SocketCounters { datagrams_dropped_by_kernel: dropped, ..counters.clone() };
        let sample = Totals { owners: self.post.status(now), sender, lateness, sockets };
        totals.hold(now + self.longest_hold + HOLD_MARGIN, sample);

        let clock = self.post.clock();
        match (self.status.clock.is_usable(), clock.is_usable()) {
            (true, false) => tracing::warn!("standing down, since the clock is in doubt: {clock}"),
            (false, true) => tracing::info!("the clock can be used: {clock}"),
            _ => {}
        }
        self.status.clock = clock;
        self.status.config_error = self.shared.config_error.load().as_deref().cloned();
        self.status.roster_error = self.shared.roster_error.load().as_deref().cloned();
        self.status.totals = totals.latest(now).clone();
        self.board.store(Some(Arc::new((now, self.status.clone()))));
    }
}
