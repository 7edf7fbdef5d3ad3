//! Whether a hop is a real router's address, replayed by a host that lies before that router.
//!
//! Every trace to such an address bears the hop out. But Linux numbers all the ICMP that one address sends to another
//! from one secret counter, so a reply that does not fall between two of the router's own was forged in its name.

use std::net::Ipv4Addr;

use evencast_distance::Ttl;
use evencast_distance::probe::{Heard, Query};

use super::Inquiry;
use super::evidence::{FRESH, Known};

/// Linux adds at most one to the counter in each millisecond.
const LONGEST_SPAN: u16 = 8192;

impl Inquiry {
    pub(super) fn is_borrowed(&mut self, address: Ipv4Addr, depth: Ttl) -> Known<bool> {
        if self.is_in_series(address, self.flow().at(depth), FRESH)? != Some(false) {
            return Ok(false);
        }
        // Other makes number their errors apart, or give them another TTL. No host can play this error, so it shows the make.
        Ok(self.is_in_series(address, Query::closed_port(address, 0).at(depth + 1), FRESH + 3)? == Some(true))
    }

    /// Whether the reply to `query` is numbered between two echoes from `address`. `None` if those make no series.
    fn is_in_series(&mut self, address: Ipv4Addr, query: Query, repeat: u8) -> Known<Option<bool>> {
        let ping = |nth| Query::echo(address).repeated(repeat + nth);
        if self.arrival(ping(0))?.is_none_or(|it| it.serial.is_none()) {
            return Ok(None);
        }
        // This one waits for the router's token, so that the next three follow closely.
        self.evidence.glance(ping(0).at(query.ttl))?;
        let Some(first) = self.arrival(ping(1))?.and_then(|it| it.serial) else { return Ok(None) };
        let [own, last] = [self.evidence.get(query.repeated(repeat))?, self.arrival(ping(2))?];
        let since = |heard: Option<Heard>| Some(heard?.serial?.wrapping_sub(first));
        let span = since(last).filter(|span| (1..LONGEST_SPAN).contains(span));
        Ok(span.map(|span| since(own).is_some_and(|it| (1..span).contains(&it))))
    }
}
