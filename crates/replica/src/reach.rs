//! The venue's reach: its longest one-way delay, which sets the hold. Each clerk reckons it from the members' claims.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{NodeId, Roster};

const COLLUDING_PERCENT: usize = 15;

/// Each member's own longest delay, as it last claimed it.
#[derive(Default)]
pub struct Claims(BTreeMap<NodeId, Duration>);

impl Claims {
    pub fn handle_claim(&mut self, member: NodeId, reach: Duration) {
        self.0.insert(member, reach);
    }

    /// The highest that more members claim than may collude, so that some honest member needs it. It takes two in
    /// any case, as the longest route has two ends.
    pub fn venue_reach(&self, roster: &Roster) -> Duration {
        let mut claims: Vec<_> = roster.ids().iter().filter_map(|id| self.0.get(id)).collect();
        claims.sort_unstable_by(|a, b| b.cmp(a));
        let passed_over = (roster.ids().len() * COLLUDING_PERCENT / 100).max(1);
        claims.get(passed_over).map_or(Duration::ZERO, |&&reach| reach.min(roster.rules().max_delay))
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Member, PublicKey, Rules};

    use super::*;

    fn reach_ms(claims_ms: impl IntoIterator<Item = u64>) -> u128 {
        let (mut claims, mut members) = (Claims::default(), Vec::new());
        for (ms, n) in claims_ms.into_iter().zip(0..) {
            let (id, address) = (NodeId(n.into()), format!("192.0.2.{n}:7400").parse().unwrap());
            members.push(Member {
                id,
                name: n.to_string(),
                keys: vec![PublicKey([n; 32])],
                address,
                gateway: None,
            });
            claims.handle_claim(id, Duration::from_millis(ms));
        }
        let roster = Roster::new("venue".into(), [0; 32], Rules::default(), members, Vec::new()).unwrap();
        claims.venue_reach(&roster).as_millis()
    }

    #[test]
    fn colluders_cannot_stretch_the_reach_past_an_honest_members() {
        assert_eq!(reach_ms([140, 90, 140, 110]), 140);
        assert_eq!(reach_ms([1, 175, 1]), 1);
        assert_eq!(reach_ms([[175; 15].as_slice(), &[20; 85]].concat()), 20);
    }
}
