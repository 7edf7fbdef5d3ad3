//! The venue-wide hold, and the notices that go to the clerks during it.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::publish::planner::{Planner, Route};
use crate::wire::Frame;
use crate::wire::batch::Receipt;
use crate::wire::notice::Notice;

/// For a notice's jitter, and for its way out of this host.
const NOTICE_SLACK: Duration = Duration::from_millis(2);
/// A batch closes this much before it has to for its auction, in case the core wakes late.
const CLOSING_SLACK: Duration = Duration::from_millis(3);
/// Up to this many clerks, each gets a notice twice. So few cannot spare one that has lost it.
const TWICE_UP_TO: usize = 10;
/// More than one turn of a driver can bring.
const MOST_OWN_NOTICES: usize = 1024;

static MORE: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| Duration::from_millis(std::env::var("MORE").map_or(0, |it| it.parse().unwrap())));
/// When a batch that closes now is to land.
pub(crate) struct Landing {
    /// How much of the wait the wire does not need.
    pub spare: Duration,
    pub instant: Instant,
    /// What its header calls that instant.
    pub stamp: WallTime,
}

#[derive(Default)]
pub(crate) struct Hold {
    /// None if the driver keeps no tape.
    pub venue_reach: Option<Duration>,
    /// For this node's own clerk.
    pub own_notices: VecDeque<(Now, Box<Notice>)>,
    /// The roster's clerks, and any others that the tape still has in office.
    pub clerks: Vec<NodeId>,
    /// Only a test network's colluder does that.
    pub is_skipped: bool,
}

impl Hold {
    /// What the hold has beyond the longest delay.
    pub fn margin(context: &Context) -> Duration {
        context.roster.tape().receipt_lead + NOTICE_SLACK + *MORE
    }

    /// From a batch's close until its instant. It is longer here if a clerk is beyond the venue's reach.
    pub fn length(&self, context: &Context, planner: &Planner) -> Duration {
        let Some(agreed) = self.venue_reach.filter(|_| !self.is_skipped) else { return Duration::ZERO };
        let roster = &context.roster;
        let reach = roster.tape().hold.unwrap_or(agreed.min(roster.rules().max_delay));
        let delays = self.clerks.iter().map(|&id| planner.audience.known_delay(id));
        delays.fold(reach, Duration::max) + Self::margin(context)
    }

    /// `ready` is how long the batch will take to reach the disk.
    pub fn landing(
        &self,
        now: Now,
        ready: Duration,
        route: Route,
        context: &Context,
        planner: &Planner,
    ) -> Landing {
        let soonest = self.soonest(now, ready, route, context, planner);
        let stamp = context.roster.tape().next_auction(soonest.stamp);
        if stamp == soonest.stamp || self.is_skipped {
            return soonest;
        }
        let spare =
            (soonest.instant - now.mono + (stamp - soonest.stamp)).saturating_sub(planner.lead(route));
        Landing { spare, instant: planner.forecast(now.mono + spare, route), stamp }
    }

    fn soonest(
        &self,
        now: Now,
        ready: Duration,
        route: Route,
        context: &Context,
        planner: &Planner,
    ) -> Landing {
        let named_sooner = now.wall - planner.stamp(now, now.mono);
        let spare = match self.length(context, planner) {
            Duration::ZERO => Duration::ZERO,
            hold => (hold + named_sooner).saturating_sub(planner.lead(route)),
        };
        let instant = planner.forecast(now.mono + ready.max(spare), route);
        Landing { spare, instant, stamp: planner.stamp(now, instant) }
    }

    /// Until when a draft that begins now can stay open, and still make the same auction. Each batch costs a copy to
    /// every peer, and all of an auction's copies to one peer fall due together.
    pub fn last_call(&self, now: Now, ready: Duration, context: &Context, planner: &Planner) -> Instant {
        let rules = context.roster.tape();
        if rules.auction.is_zero() || self.is_skipped {
            return Instant::ZERO;
        }
        let slowest = if planner.borrowing.is_some() { Route::Split } else { Route::Relayed };
        let stamp = self.soonest(now, ready, slowest, context, planner).stamp;
        now.mono + (rules.next_auction(stamp) - stamp).saturating_sub(CLOSING_SLACK)
    }

    pub fn announce<S: Suite>(
        &mut self,
        now: Now,
        context: &mut Context,
        receipt: &Receipt,
        key: &SecretKey,
    ) {
        if self.venue_reach.is_none() {
            return;
        }
        let notice = Box::new(Notice::sign::<S>(receipt, key, context.roster.name()));
        if self.clerks.contains(&context.me) && self.own_notices.len() < MOST_OWN_NOTICES {
            self.own_notices.push_back((now, notice.clone()));
        }
        let frames = Frame::Notice { notice }.to_bytes();
        let is_twice = self.clerks.len() <= TWICE_UP_TO;
        for _ in 0..1 + usize::from(is_twice) {
            context.send_frames(self.clerks.iter().copied(), &frames);
        }
    }
}
