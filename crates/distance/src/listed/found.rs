//! What differs for sites that watchers have found, and that no signer vouches for.

use evencast_types::{Instant, PrefixNote};

use super::Listed;
use super::exit::Exit;
use crate::Micros;

/// So much of the round trip past this host's exit is put down to its access link and to noise.
const SPARED: Micros = Micros(800);

/// How the surveys of unlisted members stand.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Surveys {
    /// Too many sites have yet to be found for this node to start.
    pub are_awaited: bool,
    /// This node is making one, which needs the errors that routers will send it.
    pub is_running: bool,
    /// The least round trip to a router past the one that the uplink's checks ask. It shows if that one is slow.
    pub past_exit: Option<Micros>,
}

impl Listed {
    pub fn set_surveys(&mut self, now: Instant, surveys: Surveys) {
        if self.surveys != surveys {
            self.advance(now);
            self.review_readiness();
            self.surveys = surveys;
            self.settle();
        }
    }

    /// With no length to hold the link to, only its changes are taken for a queue.
    pub(super) fn unvouched_exit(&self, site: &PrefixNote) -> Exit {
        let exit = Exit::of(site, &self.roster, &self.last_routers);
        if site.last_link.is_some() && !exit.is_above {
            return exit;
        }
        Exit { length: None, to_hop: None, to_anchor: None, ..exit }
    }

    /// All of such a link may be an outward queue that has always stood. Half of that is in every credit already.
    pub(super) fn unvouched_margin(&self) -> Micros {
        let is_unvouched =
            self.exit.length.is_none() && self.me.and_then(|me| self.roster.found_site(me)).is_some();
        let Some(least) = self.uplink.least().filter(|_| is_unvouched) else { return Micros::ZERO };
        Micros::of((self.surveys.past_exit.map_or(least, |past| past.min(least)) - SPARED).one_way())
    }

    /// A broadcast address may stand in for a gateway that answers nothing.
    pub(super) fn spare_broadcasts(&mut self) {
        let sites = self.roster.ids().iter().filter_map(|&id| self.roster.found_site(id));
        self.prober.broadcasts =
            sites.filter_map(|site| site.gateway.filter(|&it| it == site.prefix.broadcast())).collect();
    }
}
