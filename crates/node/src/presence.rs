//! Which peers can be reached now, and which only by small datagrams. Pure.
//!
//! Peers are visited in turn with a full echo. If that is lost, a small one goes beside the next.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_proto::fairness::Reach;
use evencast_types::{Instant, NodeId};

const TICK: Duration = Duration::from_millis(100);
const TICK_WHILE_BEHIND: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(1);
const TRIES: u8 = 3;
/// The most times that a slow peer is waited for again, after the last try.
const MOST_GRACE: u8 = 15;
/// No peer is visited more often.
const REST: Duration = Duration::from_secs(2);
/// Failures come together, so each change earns this many visits at once. That sweeps a large venue in seconds.
const VISITS_PER_CHANGE: usize = 8;
const MOST_VISITS_PER_TICK: usize = 16;
const MOST_VISITS_WHILE_BEHIND: usize = 3;

#[derive(Clone, Copy, Default)]
struct Path {
    reach: Reach,
    /// Full echoes that have gone unanswered in this visit, and small ones that were answered.
    tries: u8,
    small_answers: u8,
    rest_until: Instant,
    /// How much longer than `PATIENCE` its last try is waited for, in multiples of that, and how much of it is left.
    grace: u8,
    grace_left: u8,
}

#[derive(Default)]
pub struct Presence {
    paths: Vec<Path>,
    waiting: VecDeque<(Instant, NodeId)>,
    next_tick: Instant,
    /// Where the round of all peers has got to, and the round of those that are not whole.
    places: [usize; 2],
    earned: usize,
    has_rested: bool,
}

impl Presence {
    pub fn reach(&self, peer: NodeId) -> Reach {
        self.paths.get(peer.index()).map_or(Reach::Whole, |path| path.reach)
    }

    pub fn handle_answer(&mut self, peer: NodeId, is_full: bool) {
        let Some(path) = self.paths.get_mut(peer.index()) else { return };
        path.small_answers = path.small_answers.saturating_add(1);
        if !is_full {
            return;
        }
        if path.tries == 0 {
            // Nothing awaits it, so the path is slow. If it seemed to break at each visit, and so earned more, a slow venue
            // would be sent more, and grow slower.
            (path.reach, path.grace) = (Reach::Whole, (2 * path.grace + TRIES).min(MOST_GRACE));
        } else {
            path.grace = if path.tries == 1 { 0 } else { path.grace };
            self.conclude(peer, Reach::Whole);
        }
    }

    /// Call it after a tick that sent echoes, if the node is behind.
    pub fn rest(&mut self, now: Instant) {
        (self.next_tick, self.has_rested) = (now + TICK_WHILE_BEHIND, true);
    }

    /// The echoes to send now, and whether each is full. `ids` ascend. Cheap between ticks.
    pub fn poll(
        &mut self,
        now: Instant,
        ids: &[NodeId],
        has_session: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, bool)> {
        let mut echoes = Vec::new();
        if now < self.next_tick {
            return echoes;
        }
        self.next_tick = now + TICK;
        let limit = ids.last().map_or(0, |last| last.index() + 1);
        self.paths.resize(self.paths.len().max(limit), Path::default());

        while let Some((_, peer)) = self.waiting.pop_front_if(|(until, _)| *until <= now) {
            match self.paths[peer.index()] {
                Path { tries: 0, .. } => {}
                Path { tries: TRIES, grace_left: 1.., .. } => {
                    self.paths[peer.index()].grace_left -= 1;
                    self.waiting.push_back((now + PATIENCE, peer));
                }
                Path { tries: TRIES, small_answers: 2.., .. } => self.conclude(peer, Reach::Narrow),
                Path { tries: TRIES, .. } => self.conclude(peer, Reach::Silent),
                _ => self.ask(now, peer, &mut echoes),
            }
        }
        let is_behind = std::mem::take(&mut self.has_rested);
        let extra = self.earned.min(if is_behind { MOST_VISITS_WHILE_BEHIND } else { MOST_VISITS_PER_TICK });
        self.earned -= extra;
        for round in (0..=extra).flat_map(|_| [0, 1]) {
            let is_due = |&place: &usize| {
                let path = &self.paths[ids[place].index()];
                (round == 0 || path.reach != Reach::Whole)
                    && path.tries == 0
                    && path.rest_until <= now
                    && has_session(ids[place])
            };
            if let Some(place) =
                (1..=ids.len()).map(|step| (self.places[round] + step) % ids.len()).find(is_due)
            {
                self.places[round] = place;
                self.paths[ids[place].index()].small_answers = 0;
                self.ask(now, ids[place], &mut echoes);
            }
        }
        echoes
    }

    fn ask(&mut self, now: Instant, peer: NodeId, echoes: &mut Vec<(NodeId, bool)>) {
        let path = &mut self.paths[peer.index()];
        echoes.push((peer, true));
        echoes.extend((path.tries > 0).then_some((peer, false)));
        (path.tries, path.rest_until, path.grace_left) = (path.tries + 1, now + REST, path.grace);
        self.waiting.push_back((now + PATIENCE, peer));
    }

    fn conclude(&mut self, peer: NodeId, reach: Reach) {
        let path = &mut self.paths[peer.index()];
        path.tries = 0;
        if std::mem::replace(&mut path.reach, reach) != reach {
            self.earned = (self.earned + VISITS_PER_CHANGE).min(self.paths.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_come_late_do_not_keep_the_echoes_at_their_highest_rate() {
        let ids: Vec<_> = (1..=1000).map(NodeId).collect();
        let (mut presence, mut now, mut on_the_way) = (Presence::default(), Instant::ZERO, VecDeque::new());
        let mut sent = [0; 5];
        for tick in 0..600 * sent.len() {
            now += TICK;
            for echo in presence.poll(now, &ids, |_| true) {
                sent[tick / 600] += 1;
                on_the_way.push_back((now + 5 * PATIENCE, echo));
            }
            while let Some((_, (peer, is_full))) = on_the_way.pop_front_if(|it| it.0 <= now) {
                presence.handle_answer(peer, is_full);
            }
        }
        // One visit a tick, with all its tries.
        assert!(sent[4] <= 600 * 5, "{sent:?}");
        assert!(ids.iter().all(|&peer| presence.reach(peer) == Reach::Whole));
    }

    #[test]
    fn a_large_venue_is_followed_as_paths_break_narrow_and_mend() {
        let ids: Vec<_> = (1..=4000).map(NodeId).collect();
        let (mut presence, mut now) = (Presence::default(), Instant::ZERO);
        for truth in [Reach::Whole, Reach::Silent, Reach::Narrow, Reach::Whole] {
            let mut sent = 0;
            for _ in 0..600 {
                now += TICK;
                for (peer, is_full) in presence.poll(now, &ids, |_| true) {
                    sent += 1;
                    if truth == Reach::Whole || (truth == Reach::Narrow && !is_full) {
                        presence.handle_answer(peer, is_full);
                    }
                }
            }
            assert!(ids.iter().all(|&peer| presence.reach(peer) == truth), "{truth:?}");
            assert!(now > Instant::ZERO + TICK * 600 || sent == 600, "a quiet venue costs one echo a tick");
        }
    }
}
