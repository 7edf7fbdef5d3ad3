//! The members whose reports about one member count, and how many of them it takes.
//!
//! Looking through a flood costs about a thousand probes, so a large venue cannot have everyone look. A public lot
//! picks a sample instead, of which colluders have their usual share.

use evencast_types::{NodeId, Roster};

/// With 15% colluding, a third of this many are colluders for one member in ten million.
const MEAN_COUNT: usize = 168;

/// How many auditors a member has on average. In a small venue that is everyone.
pub(super) fn count(roster: &Roster) -> usize {
    roster.ids().len().clamp(1, MEAN_COUNT)
}

/// So many auditors are believed. It is twice as many as collude.
pub(super) fn believable(roster: &Roster) -> usize {
    count(roster).div_ceil(3).max(2)
}

/// The member's auditors, but for itself.
pub(super) fn of(roster: &Roster, member: NodeId) -> impl Iterator<Item = NodeId> {
    roster.ids().iter().copied().filter(move |&id| id != member && audits(roster, id, member))
}

/// So many ballots of `auditors` must name one router. Chance makes at most a quarter of the honest ones name it, and
/// all the colluders may. A venue of under seven members has too few to rule chance out.
pub(super) fn majority(auditors: usize) -> usize {
    ((auditors as f64 / 2.0 + (auditors as f64).sqrt()) as usize).max(6)
}

/// The lot reads no key or address, which a member could choose, and a change of roster hardly moves it.
pub(super) fn audits(roster: &Roster, auditor: NodeId, member: NodeId) -> bool {
    let pair = [&b"auditor"[..], &auditor.0.to_le_bytes(), &member.0.to_le_bytes()].concat();
    let lot = *blake3::keyed_hash(roster.seed(), &pair).as_bytes().first_chunk().expect("a hash is longer");
    (u64::from(u32::from_le_bytes(lot)) * roster.ids().len() as u64) >> 32 < MEAN_COUNT as u64
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use evencast_types::{Member, PublicKey, Rules};

    use super::*;

    fn roster(members: u16) -> Roster {
        let member = |id: u16| Member {
            id: NodeId(id),
            name: id.to_string(),
            keys: vec![PublicKey(blake3::hash(&id.to_le_bytes()).into())],
            address: SocketAddrV4::new([192, 0, 2, 1].into(), 1000 + id),
            gateway: None,
        };
        Roster::new("test".into(), [1; 32], Rules::default(), (0..members).map(member).collect(), Vec::new())
            .unwrap()
    }

    /// The chance that at least `least` of `trials` succeed, each one time in four.
    fn tail(trials: usize, least: usize) -> f64 {
        let chances = (0..trials).scan(0.75_f64.powi(trials as i32), |chance, k| {
            *chance *= (trials - k) as f64 / (k + 1) as f64 / 3.0;
            Some((k + 1, *chance))
        });
        chances.filter(|it| it.0 >= least).map(|it| it.1).sum()
    }

    #[test]
    fn the_honest_auditors_are_a_majority_and_colluders_with_luck_are_not() {
        for (auditors, most) in [(7, 5e-3), (19, 2e-3), (39, 1e-4), (99, 1e-6), (168, 1e-9)] {
            let colluders = (auditors + 1) * 15 / 100;
            assert!(auditors - colluders >= majority(auditors));
            assert!(tail(auditors - colluders, majority(auditors) - colluders) < most, "{auditors}");
        }
    }

    #[test]
    fn colluders_are_never_a_third_of_the_auditors_and_honest_members_always_are() {
        for members in [8, 100, 400, 4000] {
            let roster = roster(members);
            for &member in roster.ids().iter().take(200) {
                let auditors = roster.ids().iter().filter(|&&id| audits(&roster, id, member));
                let (false_ones, honest): (Vec<NodeId>, Vec<_>) = auditors.partition(|id| id.0 % 20 > 16);
                assert!(false_ones.len() < believable(&roster) && believable(&roster) * 3 / 2 < honest.len());
                assert!(false_ones.len() + honest.len() < MEAN_COUNT * 3 / 2);
            }
        }
    }
}
