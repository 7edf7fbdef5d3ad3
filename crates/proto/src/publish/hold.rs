//! The venue-wide hold, and the notices that go to the clerks during it.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{NodeId, Now};

use crate::context::Context;
use crate::crypto::{SecretKey, Suite};
use crate::publish::planner::Planner;
use crate::wire::Frame;
use crate::wire::batch::Receipt;
use crate::wire::notice::Notice;

/// For a notice's jitter, and for its way out of this host.
const NOTICE_SLACK: Duration = Duration::from_millis(2);
/// Up to this many clerks, each gets a notice twice. So few cannot spare one that has lost it.
const TWICE_UP_TO: usize = 10;
/// More than one turn of a driver can bring.
const MOST_OWN_NOTICES: usize = 1024;

#[derive(Default)]
pub(crate) struct Hold {
    /// None if the driver keeps no tape.
    pub venue_reach: Option<Duration>,
    /// For this node's own clerk.
    pub own_notices: VecDeque<(Now, Box<Notice>)>,
    /// The roster's clerks, and any others that the tape still has in office.
    pub clerks: Vec<NodeId>,
}

impl Hold {
    /// What the hold has beyond the longest delay.
    pub fn margin(context: &Context) -> Duration {
        context.roster.tape().receipt_lead + NOTICE_SLACK
    }

    /// From a batch's close until its instant. It is longer here if a clerk is beyond the venue's reach.
    pub fn length(&self, context: &Context, planner: &Planner) -> Duration {
        let Some(agreed) = self.venue_reach else { return Duration::ZERO };
        let roster = &context.roster;
        let reach = roster.tape().hold.unwrap_or(agreed.min(roster.rules().max_delay));
        let delays = self.clerks.iter().map(|&id| planner.audience.known_delay(id));
        delays.fold(reach, Duration::max) + Self::margin(context)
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
