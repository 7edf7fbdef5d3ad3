//! A borrower's side of split keys: it asks for its loans, and sends each share on its way.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use evencast_distance::ProbeId;
use evencast_types::{Instant, NodeId, Now, WallTime};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::SmallVec;

use super::audit::{Audit, AuditNote, Waits};
use super::lender::{Lender, MOST_UNANSWERED, bounds};
use super::nearest::Nearest;
use super::soundings::Soundings;
use super::{MOST_LENDERS, SURE_TICKS, TICK, needed, print, tick_of};
use crate::context::Context;
use crate::crypto::Suite;
use crate::fairness::audit_frame;
use crate::post::clock::ClockWatch;
use crate::post::drift::own_gain_ns;
use crate::post::feed::{self, Feeding};
use crate::post::{FleetPlan, LenderStatus, Lending};
use crate::publish::burst::{self, Burst, Payload};
use crate::publish::planner::{Borrowing, Planner};
use crate::wire::{Frame, Lane, Loan, PostAddress};

/// Lenders are asked, and their posts hailed, this often while there are orders or one has just fallen silent. It is drawn each
/// time, so that no regular queue falls between the hails.
const PRESSED_GAP: Range<Duration> = Duration::from_millis(700)..Duration::from_secs(1);
const IDLE_GAP: Duration = Duration::from_secs(10);
const CHOOSE_EVERY: Duration = Duration::from_secs(2);
const HAIL_GAP: Duration = Duration::from_millis(1);
/// After a batch's instant, the shares of a lender that sends at all have come by then.
const AUDIT_AFTER: Duration = Duration::from_millis(150);

pub(crate) struct Borrower<S: Suite> {
    lenders: Vec<Lender<S>>,
    /// Only if it trusts the venue's lenders.
    nearest: Option<Nearest>,
    choose_at: Instant,
    /// Its beats to its own posts watch its way out, so it sounds no lender.
    is_owner: bool,
    asked: Now,
    ask_at: Instant,
    pressed_gap: Duration,
    hail_at: Instant,
    pub soundings: Soundings,
    pub unsent_soundings: Vec<(NodeId, ProbeId, Bytes)>,
    /// How much longer a queue in this node's own link may make any way than it was when it was timed.
    swing: Duration,
    /// It starts at random, since a loan's key outlasts a run of this node.
    counter: u64,
    /// Frames for members, by when each is to leave.
    later: BTreeMap<(Instant, u64, usize), (NodeId, Bytes)>,
    audit: Audit,
    rng: ChaCha8Rng,
    /// The most that a lender may need.
    most: Duration,
    /// How far this node's clock has moved ahead of most lenders'.
    pub gained_ns: i64,
    /// What the quickest lenders that lend in full need, if they are enough to open a batch.
    whole_needs: Option<Duration>,
    /// Enough lend in full, one could be spared, and the peers do not say otherwise.
    pub is_served: bool,
    /// Most of those that have answered lend only their own hosts.
    pub lacks_posts: bool,
}

impl<S: Suite> Borrower<S> {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let (lenders, later, audit, most, gained_ns, is_served) = Default::default();
        let (asked, ask_at) = (Now { mono: Instant::ZERO, wall: WallTime::ZERO }, Instant::NEVER);
        let counter = rng.random::<u64>() >> 1;
        Self {
            lenders,
            nearest: None,
            is_owner: false,
            choose_at: Instant::NEVER,
            asked,
            ask_at,
            pressed_gap: PRESSED_GAP.end,
            hail_at: Instant::NEVER,
            soundings: Soundings::new(Instant::NEVER),
            unsent_soundings: Vec::new(),
            swing: Duration::ZERO,
            counter,
            later,
            audit,
            rng,
            most,
            gained_ns,
            whole_needs: None,
            is_served,
            lacks_posts: false,
        }
    }

    pub fn set_plan(&mut self, now: Instant, context: &Context, plan: &FleetPlan) {
        self.is_owner = !plan.posts.is_empty();
        self.nearest = plan.trusts_venue.then(|| self.nearest.take().unwrap_or_default());
        self.choose(now, context);
        if !plan.trusts_venue {
            self.set_lenders(now, &plan.lenders);
        }
    }

    /// Takes the nearest of the venue's lenders, if it trusts them.
    pub fn choose(&mut self, now: Instant, context: &Context) {
        let Some(nearest) = &mut self.nearest else { return self.choose_at = Instant::NEVER };
        let names = nearest.choose(context);
        self.set_lenders(now, &names);
        self.choose_at = now + CHOOSE_EVERY;
    }

    fn set_lenders(&mut self, now: Instant, names: &[String]) {
        if self.lenders.iter().map(|lender| &lender.name).eq(names) {
            return;
        }
        let mut old = std::mem::take(&mut self.lenders);
        for name in names.iter().take(MOST_LENDERS) {
            let known = old.extract_if(.., |lender| lender.name == *name).next();
            self.lenders.push(known.unwrap_or_else(|| Lender::new(name.clone())));
        }
        self.audit = Audit::default();
        self.ask_at = if names.is_empty() { Instant::NEVER } else { now };
        self.soundings = Soundings::new(self.ask_at);
        self.take_stock();
    }

    pub fn has_lenders(&self) -> bool {
        !self.lenders.is_empty()
    }

    pub fn timeout(&self) -> Instant {
        self.later
            .first_key_value()
            .map_or(Instant::NEVER, |(&(at, ..), _)| at)
            .min(self.ask_at)
            .min(self.choose_at)
            .min(self.hail_at)
            .min(self.soundings.due)
    }

    pub fn handle_timeout(&mut self, now: Now, context: &mut Context) {
        while let Some(entry) = self.later.first_entry().filter(|entry| entry.key().0 <= now.mono) {
            let (to, frames) = entry.remove();
            context.send_frames([to], &frames);
        }
        if now.mono >= self.choose_at {
            self.choose(now.mono, context);
        }
        if now.mono >= self.soundings.due {
            self.sound(now.mono);
        }
        if now.mono < self.ask_at {
            return;
        }
        let is_pressed = self.lenders.iter().any(|lender| lender.unanswered <= MOST_UNANSWERED);
        self.pressed_gap = self.rng.random_range(PRESSED_GAP);
        (self.asked, self.ask_at) = (now, now.mono + if is_pressed { self.pressed_gap } else { IDLE_GAP });
        self.audit.review(now.mono);
        self.most = 2 * context.roster.rules().max_delay;
        for lender in &mut self.lenders {
            let is_named = |id: &NodeId| context.roster.member(*id).is_some_and(|it| it.name == lender.name);
            if !lender.id.is_some_and(|id| is_named(&id)) {
                (lender.id, lender.loan) = (context.roster.ids().iter().copied().find(is_named), None);
            }
            lender.unanswered = lender.unanswered.saturating_add(1);
            context.send_to_all(lender.id, &Frame::Borrow {});
        }
        self.take_stock();
    }

    fn sound(&mut self, now: Instant) {
        let volley = self.soundings.begin(now, self.lenders.len(), &mut self.rng);
        let sounding = |(place, lender): (usize, &Lender<S>)| {
            Some((
                lender.loan().and(lender.id).filter(|_| !self.is_owner)?,
                Soundings::probe_id(volley, place),
                Frame::Sound { volley }.to_bytes(),
            ))
        };
        self.unsent_soundings = self.lenders.iter().enumerate().filter_map(sounding).collect();
    }

    /// The queue on this node's way out, if this answer shows one.
    pub fn handle_sounded(
        &mut self,
        arrived: Now,
        own_clock_us: Option<u32>,
        from: NodeId,
        volley: u32,
        came: WallTime,
    ) -> Option<Duration> {
        let (place, count) =
            (self.lenders.iter().position(|lender| lender.id == Some(from))?, self.lenders.len());
        let lender = &mut self.lenders[place];
        let bounds = bounds(own_clock_us?, lender.loan()?);
        self.soundings
            .handle_answer(volley, (place, count), |left| lender.quickest.rise(left, came, arrived, bounds))
    }

    /// While there are orders, the loss of a lender or of a post must be seen soon.
    pub fn handle_batch(&mut self) {
        self.lenders.iter_mut().for_each(|lender| lender.is_wanted = true);
        if self.has_lenders() {
            self.ask_at = self.ask_at.min(self.asked.mono + self.pressed_gap);
        }
    }

    pub fn handle_lent(
        &mut self,
        arrived: Now,
        own_clock: &ClockWatch,
        from: NodeId,
        loan: Loan,
        posts: &[PostAddress],
    ) {
        let is_asked = |lender: &&mut Lender<S>| lender.id == Some(from) && lender.unanswered > 0;
        let Some(lender) = self.lenders.iter_mut().find(is_asked) else { return };
        lender.handle_lent((self.asked, arrived), (own_clock, self.swing), loan, posts);
        self.hail_at = arrived.mono;
        if self.lenders.iter().all(|it| !(1..=MOST_UNANSWERED).contains(&it.unanswered)) {
            self.ask_at = self.asked.mono + IDLE_GAP;
        }
        self.take_stock();
    }

    pub fn set_swing(&mut self, swing: Duration) {
        if std::mem::replace(&mut self.swing, swing) != swing {
            self.lenders.iter_mut().for_each(|lender| lender.take_stock(swing));
        }
    }

    /// They must leave at once.
    pub fn poll_hails(&mut self, now: Now, me: NodeId) -> Vec<(SocketAddrV4, Vec<u8>)> {
        if now.mono < self.hail_at {
            return Vec::new();
        }
        let hails =
            self.lenders.iter_mut().map(|lender| lender.hails(now, me)).find(|hails| !hails.is_empty());
        self.hail_at = if hails.is_some() { now.mono + HAIL_GAP } else { Instant::NEVER };
        hails.unwrap_or_default()
    }

    /// None if it is no lender's post's.
    pub fn handle_answer(&mut self, now: Instant, from: NodeId, datagram: &[u8]) -> Option<()> {
        self.lenders
            .iter_mut()
            .find(|lender| lender.id == Some(from))?
            .handle_answer(now, self.most, self.swing, datagram)?;
        self.take_stock();
        Some(())
    }

    pub fn handle_waits(&mut self, from: NodeId, print: u64, waits: Waits) {
        self.audit.handle_waits(from, print, waits);
    }

    pub fn handle_audited(&mut self, now: Instant, from: NodeId, print: u64, places: u16) {
        self.audit.handle_answer(now, from, print, places, needed(self.lenders.len()));
        self.take_stock();
    }

    pub fn finds_late_peers(&self) -> bool {
        self.audit.finds_late_peers
    }

    fn take_stock(&mut self) {
        let mut whole = SmallVec::<[_; MOST_LENDERS]>::new();
        for (place, lender) in self.lenders.iter().enumerate() {
            let state = lender.state(self.most, self.swing, self.audit.withholds(place));
            match lender.needs(self.most, self.swing) {
                None => self.audit.excuse(place),
                Some(needs) => whole.extend((state == Lending::Lends).then_some(needs)),
            }
        }
        let needed = needed(self.lenders.len());
        whole.sort_unstable();
        self.whole_needs = whole.get(needed - 1).copied();
        let usable = self.lenders.iter().filter(|it| it.needs(self.most, self.swing).is_some()).count();
        self.is_served = self.whole_needs.is_some() && usable > needed && !self.audit.finds_late_peers;
        let count = |has_posts| self.lenders.iter().filter(|it| it.has_posts() == Some(has_posts)).count();
        self.lacks_posts = count(false) > count(true);
        let answering = self.lenders.iter().filter(|lender| lender.loan().is_some());
        self.gained_ns = own_gain_ns(answering.map(|lender| lender.drift.moved_ns()));
    }

    /// How long before its instant a batch must leave. With no lender to spare, a lost share makes a peer late. That is still
    /// better than halved round trips, which one lender could otherwise bring about by ceasing to lend. None if too few shares
    /// would reach the peers.
    pub fn lead(&self) -> Option<Duration> {
        let (needs, spare) = self.shares_need()?;
        (spare > 0 || !self.has_withholder()).then(|| needs.max(self.audit.body_needs.min(self.most)))
    }

    fn has_withholder(&self) -> bool {
        (0..self.lenders.len()).any(|place| self.audit.withholds(place))
    }

    /// What the lenders need, and how many of them are spare. The slowest is left out while enough others lend in full, so that
    /// no one lender can delay every order.
    fn shares_need(&self) -> Option<(Duration, usize)> {
        let mut needs: SmallVec<[_; MOST_LENDERS]> =
            self.lenders.iter().filter_map(|lender| lender.needs(self.most, self.swing)).collect();
        needs.sort_unstable();
        let spare = needs.len().checked_sub(needed(self.lenders.len()))?;
        Some((needs[needs.len() - 1 - spare.min(1)].max(self.whole_needs.unwrap_or_default()), spare))
    }

    /// How many peers the lenders' fleets would miss, though one of the best withheld its shares, if one is spare.
    pub fn missed(&self) -> Option<usize> {
        let usable = self.lenders.iter().filter(|lender| lender.needs(self.most, self.swing).is_some());
        let mut missed: SmallVec<[_; MOST_LENDERS]> =
            usable.filter_map(|it| Some(it.loan()?.missed)).collect();
        missed.sort_unstable();
        let needed = needed(self.lenders.len());
        missed.get(needed).or(missed.get(needed - 1)).map(|&peers| peers.into())
    }

    /// What the loans ask of a batch, for a node whose clock makes it this late. It takes two crowded lenders to slow it.
    pub fn terms(&self, now: Now, lateness: Duration, queue: Duration) -> Option<Borrowing> {
        let lead = self.lead()?;
        let crowded = self.lenders.iter().filter(|it| it.loan().is_some_and(|loan| loan.is_crowded)).count();
        Some(Borrowing {
            lead: lead + feed::SLACK + lateness + self.swing,
            queue,
            lenders: self.lenders.len(),
            tick: now.mono - Duration::from_nanos((now.wall - lateness).as_nanos() % TICK.as_nanos() as u64),
            spacing: if crowded > 1 { TICK * SURE_TICKS } else { Duration::ZERO },
        })
    }

    pub fn status(&self) -> Vec<LenderStatus> {
        self.lenders
            .iter()
            .zip(0..)
            .map(|(it, place)| it.status(self.most, self.swing, self.audit.withholds(place)))
            .collect()
    }

    /// Call it for each batch that is not borrowed. While a finding against a lender is the cause, shares that open nothing
    /// follow the batch's `instant`, so that the finding ends with the fault.
    pub fn try_lenders(
        &mut self,
        now: Now,
        context: &Context,
        planner: &mut Planner,
        instant: Instant,
    ) -> Option<Burst<S>> {
        let (needs, _) =
            self.shares_need().filter(|_| self.audit.is_due(now.mono) && self.lead().is_none())?;
        let shares: Vec<u128> = self.lenders.iter().map(|_| self.rng.random()).collect();
        let trial = audit_frame(AuditNote::Trial { prints: shares.iter().copied().map(print).collect() });
        let tick = instant + needs + feed::SLACK + TICK + self.swing;
        self.send_shares(now, context, planner, tick, shares, Some((instant, trial)))
    }

    /// Books each share's way to its lender, and to that lender's posts.
    pub fn load(
        &mut self,
        now: Now,
        context: &Context,
        planner: &mut Planner,
        instant: Instant,
        shares: Vec<u128>,
    ) -> Option<Burst<S>> {
        self.send_shares(now, context, planner, instant, shares, None)
    }

    /// Each peer that will be asked about the shares is first sent the `herald`, at its time.
    fn send_shares(
        &mut self,
        now: Now,
        context: &Context,
        planner: &mut Planner,
        instant: Instant,
        shares: Vec<u128>,
        herald: Option<(Instant, Bytes)>,
    ) -> Option<Burst<S>> {
        self.counter += 1;
        let (tick, print) = (tick_of(planner.stamp_by_host(now, instant)), print(*shares.first()?));
        let feed_time = |needs| feed::time(instant, needs + planner.clock_lateness + self.swing);
        let asked = self.audit.draw((now.mono, instant), context, print, &mut self.rng);
        let question = |peer| (instant + AUDIT_AFTER, peer, Frame::Audit { print }.to_bytes());
        let mut later: Vec<_> = asked.iter().copied().map(question).collect();
        later.extend(asked.iter().filter_map(|&peer| herald.clone().map(|(at, frames)| (at, peer, frames))));
        let (mut links, mut payloads, mut feedings) = (Vec::new(), Vec::new(), Vec::new());
        for (lender, share) in self.lenders.iter().zip(shares) {
            let Some(((_, cipher), id)) = lender.loan.as_ref().zip(lender.id) else { continue };
            let frames = Frame::Hold { tick, share }.to_bytes();
            later.push((feed_time(lender.node_needs(self.swing)), id, frames.clone()));
            for (address, needs) in
                lender.posts.iter().filter_map(|post| Some((post.address, post.needs.get(self.swing)?)))
            {
                feedings.push(Feeding { at: feed_time(needs), post: links.len(), payload: payloads.len() });
                links.push(Some(burst::SealedTo { source_port: None, address, cipher: cipher.clone() }));
            }
            payloads.push(Payload { lane: Lane::Share, counter: self.counter, frames });
        }
        let keyed = later.into_iter().zip(0..);
        self.later.extend(keyed.map(|((at, to, frames), place)| ((at, self.counter, place), (to, frames))));
        feed::book((now.mono, instant), context.me, planner, links.into(), payloads, feedings)
    }
}
