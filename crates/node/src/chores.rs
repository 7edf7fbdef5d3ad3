//! The main thread: the slow chores that must never hold up an order.

use std::collections::HashSet;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use evencast_proto::fairness::UplinkDoubt;
use evencast_roster::{Contact, Letters, has_rosters_question};
use evencast_sys::host::{Request, Signals, clock, seat, unresolved_neighbours, wait_readable};
use evencast_types::{Instant, Member, NodeId, PublicKey};

use crate::config_watch::ConfigWatch;
use crate::heap;
use crate::horizon::Horizon;
use crate::links::Links;
use crate::post::fleet_watch::FleetWatch;
use crate::saved::SavedFile;
use crate::shared::Shared;
use crate::uplinks::UplinkWatch;
use crate::venue_watch::VenueWatch;

const ROUND: Duration = Duration::from_millis(500);
/// A few milliseconds of work.
const KEYS_PER_TURN: usize = 16;

pub struct Chores {
    pub shared: Arc<Shared>,
    pub signals: Signals,
    pub config: ConfigWatch,
    pub venue: VenueWatch,
    pub letters: Letters,
    /// Present if copies may go straight on the link.
    pub links: Option<Links>,
    pub uplinks: Option<UplinkWatch>,
    /// None at a post.
    pub node: Option<NodeChores>,
}

pub struct NodeChores {
    pub estimates: SavedFile,
    pub post_estimates: SavedFile,
    /// This node's entry in the roster with which it started.
    pub member: Member,
    pub horizon: Horizon,
    pub fleet: FleetWatch,
    /// The keys whose tables are yet to be made here. With none, the core makes each when it needs it.
    pub unprepared: Option<Vec<PublicKey>>,
}

impl Chores {
    /// Returns when a signal asks the node to stop, or the core thread has ended.
    pub fn run(&mut self) -> anyhow::Result<()> {
        seat::enrol();
        heap::leave_purges_to_caller();
        let mut next_round = clock::mono() + ROUND;
        self.follow_chain();
        self.look_up_routes();
        self.check_uplinks();
        self.list_keys();
        self.shared.tokens_digest.store(Some(self.config.tokens_digest.clone().into()));
        self.shared.certificate_expiry_s.store(self.config.expiry.map(|it| it.0.as_second().into()));
        while !self.shared.is_stopping.load(Ordering::Acquire) {
            let deadline = self.links.as_ref().map_or(next_round, |links| links.timeout().min(next_round));
            let deadline = self.venue.succession.as_ref().map_or(deadline, |it| it.timeout().min(deadline));
            let deadline = if self.prepare_keys() { Instant::ZERO } else { deadline };
            let (signals, notes) = (self.signals.as_fd(), self.shared.chores_waker.as_fd());
            let routes_changed = match self.links.as_ref().and_then(Links::changes) {
                Some(routes) => wait_readable([signals, notes, routes.as_fd()], deadline)?[2],
                None => wait_readable([signals, notes], deadline).map(|_| false)?,
            };
            self.pass_notes();
            match self.signals.take() {
                Some(Request::Stop) => {
                    self.shared.is_stopping.store(true, Ordering::Release);
                    self.shared.starts_again.store(false, Ordering::Release);
                }
                Some(Request::Reload) => {
                    self.shared.config_error.store(self.config.reload().map(Arc::new));
                    self.shared.tokens_digest.store(Some(self.config.tokens_digest.clone().into()));
                    self.reload();
                }
                None => {}
            }
            if routes_changed || self.links.as_ref().is_some_and(Links::is_due) {
                self.look_up_routes();
            }
            if clock::mono() >= next_round {
                if self.venue.has_settled_change() {
                    self.reload();
                }
                self.follow_chain();
                self.save_estimates();
                self.config.warn_of_expiry();
                self.shared.certificate_expiry_s.store(self.config.expiry.map(|it| it.0.as_second().into()));
                if let Some(node) = &mut self.node {
                    node.fleet.look(&self.shared);
                    self.shared.oldest.store(Arc::new(node.horizon.oldest(clock::mono())));
                }
                self.links.iter_mut().for_each(Links::close_stuck_queues);
                self.set_dead_hosts_aside();
                seat::sweep();
                heap::purge();
                self.check_uplinks();
                next_round = clock::mono() + ROUND;
            }
        }
        Ok(())
    }

    /// Keeps what the other threads have left, once they have ended.
    pub fn finish(&mut self) {
        self.follow_chain();
        self.save_estimates();
    }

    fn check_uplinks(&mut self) {
        let (now, roster) = (clock::mono(), self.venue.roster());
        let doubt = self.uplinks.as_mut().map_or(Some(UplinkDoubt::Unchecked), |it| it.doubt(now, roster));
        self.shared.uplink_doubt.store(Arc::new(doubt));
    }

    fn set_dead_hosts_aside(&self) {
        let set_aside = |mut unresolved: HashSet<_>| {
            let members = self.venue.roster().members().map(|member| *member.address.ip());
            self.shared.wire.socket.set_aside(members.filter(|it| unresolved.remove(it)).collect())
        };
        if let Err(error) = unresolved_neighbours().and_then(set_aside) {
            tracing::debug!("cannot set dead hosts on the link aside: {error}");
        }
    }

    fn save_estimates(&self) {
        let Some(node) = &self.node else { return };
        for (file, state) in
            [(&node.estimates, &self.shared.estimates), (&node.post_estimates, &self.shared.post_estimates)]
        {
            state.swap(None).into_iter().for_each(|state| file.save(&state));
        }
    }

    fn pass_notes(&mut self) {
        self.shared.chores_waker.clear();
        let (notes, now) = (self.shared.roster_notes_in.take(), clock::mono());
        let letters = self.shared.letters.take();
        let Some(succession) = &mut self.venue.succession else {
            // Nothing that this host holds could prove a founding that came over the network.
            let cause = "a member offers signed rosters, and the venue file names no signers; take a newer file from \
                         `evencast venue export` at a member whom you trust";
            // A post only asks.
            if notes.iter().any(|(_, note)| *note != has_rosters_question())
                && self.shared.roster_error.load().is_none()
            {
                tracing::error!("{cause}");
                self.shared.roster_error.store(Some(Arc::new(cause.into())));
            }
            return;
        };
        match &self.node {
            Some(NodeChores { fleet, member, .. }) => {
                succession.set_member(member.id);
                let posts = fleet.plan().posts.iter().map(|it| Contact { key: it.key, address: it.address });
                self.letters.posts = posts.collect();
            }
            None => succession.trust_peers(),
        }
        succession.read_letters(now, &mut self.letters, &letters);
        self.shared.signed_roster.store(self.letters.signed(), Ordering::Relaxed);
        while let Some((to, letter)) = self.letters.poll_letter() {
            self.shared.wire.socket.send([(to, &letter[..])]);
        }
        notes.iter().for_each(|(from, note)| succession.handle_note(now, *from, note));
        if self.shared.roster_notes_out.post(|| succession.poll_note(now)) {
            self.shared.waker.wake();
        }
    }

    /// Once a round, however many changes members make.
    fn follow_chain(&mut self) {
        let has_news = self.venue.follow_chain();
        let Some(succession) = &mut self.venue.succession else {
            // Members offer rosters to each other, but a post must ask. An id that is no owner's reaches them all.
            let mut question = self.node.is_none().then(|| (NodeId(u16::MAX), has_rosters_question()));
            if self.shared.roster_notes_out.post(|| question.take()) {
                self.shared.waker.wake();
            }
            return;
        };
        let of_tape = self.shared.tape_rosters.load().as_deref().copied();
        let ends = std::mem::take(&mut *self.shared.epoch_ends.lock().expect("a panic aborts"));
        succession.follow_tape(of_tape, ends);
        let unkept = succession.keep(of_tape.unwrap_or_default()).err().map(|error| format!("{error:#}"));
        let alarm = succession.alarm.as_ref().map(ToString::to_string).or(unkept);
        self.shared.roster_alarm.store(alarm.map(Arc::new));
        self.shared.roster_number.store(Some(Arc::new(succession.number())));
        self.shared.roster_passed_on.store(Some(Arc::new(succession.passed_on())));
        if has_news {
            self.adopt_roster();
        }
        if self.node.is_some() {
            self.venue.update_file();
        }
    }

    fn reload(&mut self) {
        match self.venue.reload() {
            Ok(is_new) => {
                self.shared.roster_error.store(None);
                if is_new {
                    self.adopt_roster();
                }
            }
            Err(error) => {
                let error = Some(Arc::new(format!("{error:#}")));
                if let Some(cause) =
                    error.as_ref().filter(|_| self.shared.roster_error.swap(error.clone()) != error)
                {
                    tracing::error!("keeping the old roster: {cause}");
                }
            }
        }
    }

    fn adopt_roster(&mut self) {
        let roster = self.venue.roster();
        tracing::info!("reloaded the roster, which has {} members", roster.ids().len());
        let moved_to = self.node.as_ref().and_then(|NodeChores { member, .. }| {
            roster.member(member.id).map(|listed| listed.address).filter(|&listed| listed != member.address)
        });
        if let Some(address) = moved_to {
            tracing::warn!("the roster has moved this node to {address}: restart it there");
        }
        self.shared.moved_to.store(moved_to.map(Arc::new));
        self.shared.roster.store(Some(Arc::clone(roster)));
        self.shared.waker.wake();
        self.look_up_routes();
        self.list_keys();
    }

    fn list_keys(&mut self) {
        if let Some(keys) = self.node.as_mut().and_then(|node| node.unprepared.as_mut()) {
            *keys = self.venue.roster().members().flat_map(|member| member.keys.iter().copied()).collect();
        }
    }

    /// Says whether more are left.
    fn prepare_keys(&mut self) -> bool {
        let Some(keys) = self.node.as_mut().and_then(|node| node.unprepared.as_mut()) else { return false };
        keys.drain(keys.len().saturating_sub(KEYS_PER_TURN)..)
            .for_each(|key| evencast_proto::crypto::prepare_key(&key));
        !keys.is_empty()
    }

    fn look_up_routes(&mut self) {
        self.links.iter_mut().for_each(|links| links.refresh(self.venue.roster()));
    }
}
