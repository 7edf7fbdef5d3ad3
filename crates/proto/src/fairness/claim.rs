//! The one place where a node decides whether it may say that it is fair.
//!
//! Any evidence that peers are served late makes it `degraded`. With none, it is `fair` only if nothing is in doubt.

use std::fmt;
use std::time::Duration;

use evencast_distance::Readiness;
use serde::{Deserialize, Serialize};

use super::shortfall::{Shortfall, is_too_wide};
use super::{Spread, UplinkDoubt};

/// A receipt must reach the clerks about this long before its instant, and the hold allows for a sync of only 2 ms.
const SLOW_SYNC: Duration = Duration::from_millis(10);

/// What a node says of its own orders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// It knows too few distances to take orders.
    Surveying,
    Fair,
    /// It cannot tell.
    #[default]
    Unknown,
    /// It knows that peers get them late.
    Degraded,
}

impl Claim {
    /// For `health`, whose `degraded` has always meant that peers may be late, and whose readers know no fourth value.
    pub fn in_health(self) -> Readiness {
        match self {
            Self::Surveying => Readiness::Surveying,
            Self::Fair => Readiness::Fair,
            Self::Unknown | Self::Degraded => Readiness::Degraded,
        }
    }
}

/// What has become of the copies that the core has booked, which only its host can see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Host {
    /// Its threads hand many to the kernel late, or the kernel refuses them.
    pub sends_late: bool,
    /// They wait below the system call for the card to take them.
    pub queues_for_link: bool,
    pub uplink_doubt: Option<UplinkDoubt>,
}

/// All that bears on the claim.
pub(crate) struct Grounds<'a> {
    pub host: Host,
    /// How sure the estimator is of the credits, and why not. None where posts do the timing.
    pub estimates: Option<(Readiness, Option<&'static str>)>,
    /// None where lenders serve the peers, and count them.
    pub shortfall: Option<&'a Shortfall>,
    pub peers: usize,
    /// Those that run, and that this node's datagrams do not reach.
    pub unreached: usize,
    /// So many random peers say that its copies often come late or not at all.
    pub missed_by: usize,
    /// What receivers report.
    pub spread: Spread,
    pub uses_posts: bool,
    pub lenders_fall_short: bool,
    pub posts_fall_short: bool,
    pub times_through_a_queue: bool,
    pub is_placed_late: bool,
    /// How long its own batches have lately waited to be on its disk.
    pub usual_sync: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Estimates(&'static str),
    OwnLink(UplinkDoubt),
    Lenders,
    Posts,
    Uplink,
    Withheld,
    ManyLate,
    Unreached(usize),
    Missed(usize),
    Spread { us: u32, uses_posts: bool },
    SendsLate,
    QueuesForLink,
    PlacedLate { usual_sync: Duration },
}

impl Grounds<'_> {
    pub fn reasons(&self) -> impl Iterator<Item = Reason> + use<> {
        let &Self { host, estimates, shortfall, peers, unreached, spread, uses_posts, .. } = self;
        let doubt = estimates.filter(|it| it.0 != Readiness::Fair);
        let shortfall = shortfall.filter(|_| doubt.is_none());
        let (late, withholds) = shortfall.map_or((0, false), |it| (it.late, it.withholds));
        let are_many_late = is_too_wide(late, peers) || shortfall.is_some_and(|it| it.forfeits);
        let reasons = [
            doubt.map(|(_, why)| Reason::Estimates(why.unwrap_or("some distances are not known"))),
            self.lenders_fall_short.then_some(Reason::Lenders),
            self.posts_fall_short.then_some(Reason::Posts),
            self.times_through_a_queue.then_some(Reason::Uplink),
            // Both count the same peers, so the wider says it all.
            are_many_late.then_some(Reason::ManyLate).or(withholds.then_some(Reason::Withheld)),
            (unreached > 0 && is_too_wide(late + unreached, peers)).then_some(Reason::Unreached(unreached)),
            (self.missed_by > 0).then_some(Reason::Missed(self.missed_by)),
            spread.proven_us.filter(|_| spread.is_uneven).map(|us| Reason::Spread { us, uses_posts }),
            host.uplink_doubt.map(Reason::OwnLink),
            host.sends_late.then_some(Reason::SendsLate),
            host.queues_for_link.then_some(Reason::QueuesForLink),
            self.is_placed_late.then_some(Reason::PlacedLate { usual_sync: self.usual_sync }),
        ];
        reasons.into_iter().flatten()
    }

    pub fn claim(&self) -> Claim {
        if matches!(self.estimates, Some((Readiness::Surveying, _))) {
            return Claim::Surveying;
        }
        self.reasons().fold(Claim::Fair, |claim, reason| match reason {
            Reason::Estimates(_) | Reason::OwnLink(_) if claim != Claim::Degraded => Claim::Unknown,
            _ => Claim::Degraded,
        })
    }
}

/// With what would mend it.
impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match *self {
            Self::Estimates(why) => {
                return write!(out, "{why}; `evencast peers --late` shows who is served late, and why");
            }
            Self::OwnLink(doubt) => return doubt.fmt(out),
            Self::Lenders => "borrowed posts do not serve it in full; `evencast posts` says why",
            Self::Posts => "its posts serve some peers late; `evencast posts` says why",
            Self::Uplink => {
                "it times copies through a queue in its uplink; `evencast doctor` says who shares that link, and how \
                 to get another way out"
            }
            Self::Withheld => {
                "it holds some peers' copies back by over 2 ms, for a queue in its uplink or for `max_delay_ms`; \
                 `evencast peers --late` names them"
            }
            Self::ManyLate => {
                "too many of its peers get its orders over 5 ms late; `evencast peers --late` says why"
            }
            Self::Unreached(peers) => {
                return write!(
                    out,
                    "its datagrams do not reach {peers} of the members that are running, so those get its orders late; \
                     `evencast peers` shows them as down"
                );
            }
            Self::Missed(peers) => {
                return write!(
                    out,
                    "{peers} of the members that it asked miss over a tenth of its copies or keep getting them late; \
                     look for loss, a queue or a filter on the routes from it and from its posts"
                );
            }
            Self::Spread { us, uses_posts } => {
                let posts = if uses_posts { "more posts" } else { "posts near the members" };
                return write!(
                    out,
                    "members with good clocks read its orders at least {:.1} ms apart; if `evencast peers --late` \
                     does not explain that, routes are congested or slower one way than the other, and it needs {posts} \
                     (`evencast posts plan`)",
                    f64::from(us) / 1e3
                );
            }
            Self::SendsLate => "this host sends a tenth of its copies over 1 ms late; give it cores of its own",
            Self::PlacedLate { usual_sync } if usual_sync > SLOW_SYNC => {
                return write!(
                    out,
                    "the tape displaces over a tenth of its orders, so answers can pass them; its batches wait over \
                     {} ms for its disk to sync, so it needs a quicker disk, or cores of its own",
                    SLOW_SYNC.as_millis()
                );
            }
            Self::PlacedLate { .. } => {
                "the tape displaces over a tenth of its orders, so answers can pass them; look for loss or overload \
                 on the route to the clerks"
            }
            Self::QueuesForLink => {
                "copies queue for this host's link; check `sender.link_mbit_s`, and what else it sends"
            }
        })
    }
}
