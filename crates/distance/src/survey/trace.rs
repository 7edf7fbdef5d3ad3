//! Following one flow hop by hop, with as few probes as can be.

use std::net::Ipv4Addr;

use super::evidence::{Known, all};
use super::{Inquiry, MAX_TTL, Rigour, could_share_a_link};
use crate::prober::{FULL_TTL, Heard, Query};

/// A trace looks this far past the last hop that answered.
const LONGEST_SILENCE: u8 = 10;

impl Inquiry {
    /// Who reports `query` as expired.
    pub(super) fn expiry(&mut self, query: Query) -> Known<Option<Ipv4Addr>> {
        if query.ttl == 0 {
            return Ok(None);
        }
        Ok(self.evidence.get(query)?.filter(Heard::expired).map(|heard| heard.from))
    }

    /// The hop at `depth` on the orders' own flow. Past the last router it is whatever the host likes.
    pub(super) fn hop(&mut self, depth: u8) -> Known<Option<Ipv4Addr>> {
        self.expiry(Query::udp(self.plan.target, depth))
    }

    /// A depth near the end of the trace at which a hop answers, or zero if none does. `None` means that
    /// the target says it is on this host's own link, a lie that could only make it late.
    pub(super) fn starting_depth(&mut self) -> Known<Option<u8>> {
        // The reply's TTL says where to look, which spares the routers in between. It is never timed.
        let greeting = self.evidence.get(Query::echo(*self.plan.target.ip(), FULL_TTL));
        let traced = (self.plan.rigour == Rigour::Report).then(|| self.whole_trace());
        match greeting?.filter(Heard::arrived).map(|heard| heard.hops_back) {
            Some(0) if could_share_a_link(self.plan.source, *self.plan.target.ip()) => Ok(None),
            Some(guess @ 1..=MAX_TTL) if traced.is_none() => {
                let flow = Query::udp(self.plan.target, guess);
                Ok(Some(self.last_expiry(flow)?.map_or(0, |(depth, _)| depth)))
            }
            _ => self.whole_trace().map(Some),
        }
    }

    pub(super) fn whole_trace(&mut self) -> Known<u8> {
        let (mut deepest, mut asked) = (0, 0);
        while asked < (deepest + LONGEST_SILENCE).min(MAX_TTL) {
            let depths = asked + 1..=(deepest + LONGEST_SILENCE).min(MAX_TTL);
            asked = *depths.end();
            let hops: Vec<_> = depths.clone().map(|depth| self.hop(depth)).collect();
            // A reply moves the window on at once, without waiting to believe the silences before it.
            match depths.zip(&hops).rfind(|(_, hop)| matches!(hop, Ok(Some(_)))) {
                Some((depth, _)) => deepest = depth,
                None => drop(all(hops)?),
            }
        }
        all((1..=asked).map(|depth| self.hop(depth)))?;
        Ok(deepest)
    }

    /// The deepest hop, up to the query's own TTL, at which it expires. It is sought from the far end,
    /// since probes that go too deep cost no router anything.
    pub(super) fn last_expiry(&mut self, query: Query) -> Known<Option<(u8, Ipv4Addr)>> {
        let mut deepest = query.ttl;
        for width in [1, 1, 2, 4, 8, MAX_TTL] {
            let depths = (deepest.saturating_sub(width) + 1..=deepest).rev();
            let replies: Vec<_> = depths.map(|depth| (depth, self.expiry(query.at(depth)))).collect();
            for (depth, reply) in replies {
                if let Some(router) = reply? {
                    return Ok(Some((depth, router)));
                }
            }
            deepest = deepest.saturating_sub(width);
        }
        Ok(None)
    }
}
