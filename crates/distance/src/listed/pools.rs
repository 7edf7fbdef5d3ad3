//! The one table of what a router may be asked, in probes a second from the whole venue.
//!
//! Every probe is paid from one of these pools, and each node takes only its own part of a pool. Nodes do not take turns,
//! so a router's busiest second lies about a third above the sum of the pools that are in use.

/// Timing, shared equally by all senders.
pub const EQUAL: f64 = 40.0;
/// While most of a venue starts at once, that pool grows as far as this, if a sweep would otherwise take longer than so many
/// seconds.
pub const COLD: (f64, f64) = (62.0, 64.0);
/// The same for anchors and gateways, in the first minute.
pub const FIRST: (f64, f64) = (120.0, 20.0);
/// Timing by senders that start while most others run.
pub const NEWCOMERS: f64 = 12.0;
/// Timing that an alarm brings forward, shared by senders in proportion to their orders.
pub const URGENT: f64 = 4.0;
/// The most timing that busy senders get together, if there are dozens.
pub const BUSY: f64 = 40.0;

/// Checks for a queue by the senders behind the router, and by those of them that publish beside a neighbour.
pub const IDLE_CHECKS: f64 = 6.0;
pub const SHARED_CHECKS: f64 = 16.0;
/// The same by busy senders, each of which wants 25.
pub const VIGILANT_CHECKS: f64 = 200.0;

/// Looks, knocks and audits by its watchers: as a rule, and once replies have leaked through a flood, which gives the router
/// hundreds of times as much to do. A tiny venue's senders leave more room.
pub const WATCH: [f64; 2] = [30.0, 190.0];
pub const WATCH_IF_TINY: [f64; 2] = [60.0, 270.0];
/// All pools together, even then. In a large venue, the watchers get what timing and checks leave of this.
pub const WHOLE: f64 = 300.0;
/// The watchers' pool while the routes through an anchor that answers echoes end in silence. journal/silent-routes.md has
/// what other sizes gain and cost.
pub const SURGE: f64 = 570.0;
/// The same for first sights, of which a cold start needs one for every subnet of the lot. With all other pools, that is
/// under 1,200.
pub const SURGE_AT_FIRST_SIGHT: f64 = 1100.0;
