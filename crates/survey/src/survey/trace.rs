//! Following one flow hop by hop, with as few probes as can be.

use std::net::Ipv4Addr;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};

use super::cut::{Candidate, Stop};
use super::evidence::{Known, all};
use super::{Inquiry, could_share_a_link};

/// A trace looks this far past the last hop that answered.
const LONGEST_SILENCE: u8 = 10;

impl Inquiry {
    /// The orders' own flow. Past the last router its hops are whatever the host likes.
    pub(super) fn flow(&self) -> Query {
        Query::udp(self.plan.target)
    }

    pub(super) fn greeting(&self) -> Query {
        Query::echo(*self.plan.target.ip())
    }

    /// Who reports `query` as expired.
    pub(super) fn expiry(&mut self, query: Query) -> Known<Option<Ipv4Addr>> {
        if query.ttl == Ttl::ZERO {
            return Ok(None);
        }
        Ok(self.evidence.get(query)?.filter(Heard::expired).map(|heard| heard.from))
    }

    pub(super) fn arrival(&mut self, query: Query) -> Known<Option<Heard>> {
        Ok(self.evidence.get(query)?.filter(Heard::arrived))
    }

    pub(super) fn hop(&mut self, depth: Ttl) -> Known<Option<Ipv4Addr>> {
        self.expiry(self.flow().at(depth))
    }

    /// To a hop that has answered already.
    pub(super) fn round_trip(&self, depth: Ttl) -> Option<Micros> {
        self.evidence.peek(self.flow().at(depth)).filter(Heard::expired).map(|heard| heard.rtt)
    }

    /// A depth near the end of the trace at which a hop answers, or zero if none does. `None` means that
    /// the target is on this host's own link, or says so, a lie that could only make it late.
    pub(super) fn starting_depth(&mut self) -> Known<Option<Ttl>> {
        // The reply's TTL says where to look, which spares the routers in between.
        let (greeting, target) = (self.arrival(self.greeting())?, *self.plan.target.ip());
        let says_so =
            greeting.is_some_and(|it| it.hops_back == 0) && could_share_a_link(self.plan.source, target);
        // A router may answer ARP for a part of this host's subnet that lies elsewhere.
        let is_in_subnet = self.plan.own_subnet.is_some_and(|it| it.contains(&target));
        if says_so || (is_in_subnet && self.hop(Ttl::FIRST)?.is_none() && self.whole_trace()? == Ttl::ZERO) {
            return Ok(None);
        }
        let Some(greeting) = greeting else { return self.whole_trace().map(Some) };
        // The way back may have other hops than the way out, which an error's quote counts.
        let quoting = self.arrival(Query::closed_port(*self.plan.target.ip(), 0))?;
        match quoting.unwrap_or(greeting).place() - 1 {
            guess if guess == Ttl::ZERO || guess > Ttl::DEEPEST => self.whole_trace().map(Some),
            guess => Ok(Some(self.last_expiry(self.flow().at(guess))?.map_or(Ttl::ZERO, |(depth, _)| depth))),
        }
    }

    pub(super) fn whole_trace(&mut self) -> Known<Ttl> {
        let (mut deepest, mut asked) = (Ttl::ZERO, Ttl::ZERO);
        while asked < (deepest + LONGEST_SILENCE).min(Ttl::DEEPEST) {
            let from = asked + 1;
            asked = (deepest + LONGEST_SILENCE).min(Ttl::DEEPEST);
            let hops: Vec<_> = from.to(asked).map(|depth| (depth, self.hop(depth))).collect();
            // A reply moves the window on at once, without waiting to believe the silences before it.
            match hops.iter().rfind(|(_, hop)| matches!(hop, Ok(Some(_)))) {
                Some(&(depth, _)) => deepest = depth,
                None => drop(all(hops.into_iter().map(|(_, hop)| hop))?),
            }
        }
        all(Ttl::FIRST.to(asked).map(|depth| self.hop(depth)))?;
        Ok(deepest)
    }

    pub(super) fn stop(&mut self, candidate: Candidate, query: Query) -> Known<Stop> {
        Ok(Stop { candidate, passed: self.last_expiry(query)? })
    }

    /// The deepest hop, up to the query's own TTL, at which it expires. It is sought from the far end,
    /// since probes that go too deep cost no router anything.
    pub(super) fn last_expiry(&mut self, query: Query) -> Known<Option<(Ttl, Ipv4Addr)>> {
        let mut deepest = query.ttl;
        for width in [1, 1, 1, 1, 2, 4, 8, Ttl::DEEPEST.0] {
            let depths = (deepest - width + 1).to(deepest).rev();
            let replies: Vec<_> =
                depths.map(|depth| (depth, self.evidence.glance(query.at(depth)))).collect();
            deepest = deepest - width;
            for (depth, reply) in replies {
                match reply? {
                    // Neither a lost probe nor a host's false quote may end the way early.
                    Some(heard) if heard.expired() => {
                        let mut last = (depth, heard.from);
                        while last.0 < query.ttl
                            && let Some(hop) = self.expiry(query.at(last.0 + 1))?
                        {
                            last = (last.0 + 1, hop);
                        }
                        return Ok(Some(last));
                    }
                    Some(Heard { depth: Some(end), .. }) if end <= deepest => {
                        deepest = (end - 1).max(Ttl::FIRST);
                        break;
                    }
                    _ => {}
                }
            }
        }
        Ok(None)
    }
}
