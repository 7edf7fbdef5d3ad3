//! Whether datagrams are waiting unread. While they are, a copy that seems lost is most likely among them, and
//! fetching it would only lengthen everyone's queues.

use std::time::Duration;

use evencast_types::Instant;

/// A datagram that waited less than this only waited for a thread to wake.
const NOTICEABLE: Duration = Duration::from_millis(1);
/// A node that stays overloaded still repairs, this often.
const LONGEST: Duration = Duration::from_millis(100);
/// What a node does less of when it lags goes on falling up to this, well past the wait at which rations hold a
/// venue. So the nodes that are farthest behind have the least to do, and catch up with the rest.
const MOST_LAG: Duration = Duration::from_millis(400);
/// Less is a stall of a healthy host. It is a third of the wait at which rations begin, so all else yields before orders do.
const LEAST_LAG: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Backlog {
    /// When the last datagram arrived, until its wait has been judged.
    arrived: Option<Instant>,
    since: Option<Instant>,
    until: Instant,
    /// How long the last datagram waited, and when it was read.
    last: (Duration, Instant),
    /// Of those in this group that were not waiting their turn behind later ones: the first and last arrival.
    in_order: Option<(Instant, Instant)>,
    /// A running mean of such datagrams' waits.
    usual: Duration,
}

impl Backlog {
    pub fn handle_datagram(&mut self, arrived: Instant, is_in_order: bool) {
        self.arrived = Some(arrived);
        if is_in_order {
            self.in_order.get_or_insert((arrived, arrived)).1 = arrived;
        }
    }

    /// Call it after each group of datagrams. What came while the last one waited takes about as long again to read.
    pub fn judge(&mut self, now: Instant) {
        let wait = self.arrived.take().map(|arrived| now - arrived);
        self.last = wait.map_or(self.last, |wait| (wait, now));
        // A thread that waits for a core empties its socket at each turn, so the last datagram alone has hardly waited.
        if let Some((first, last)) = self.in_order.take() {
            self.usual = (3 * self.usual + ((now - first + (now - last)) / 2).min(MOST_LAG)) / 4;
        }
        match wait {
            Some(wait) if wait >= NOTICEABLE => {
                self.until = (now + wait).min(*self.since.get_or_insert(now) + LONGEST)
            }
            Some(_) => (self.since, self.until) = (None, Instant::ZERO),
            None => {}
        }
    }

    pub fn holds(&self, now: Instant) -> bool {
        now < self.until
    }

    /// When all that has arrived by `deadline` will have been read.
    pub fn reaches(&self, deadline: Instant) -> Instant {
        let (wait, read) = self.last;
        deadline.max((deadline + wait).min(read + LONGEST))
    }

    /// How long datagrams are now waiting.
    pub fn wait(&self, now: Instant) -> Duration {
        let (wait, read) = self.last;
        let unjudged = self.arrived.map(|arrived| now - arrived);
        unjudged.unwrap_or(if now < read + LONGEST { wait } else { Duration::ZERO })
    }

    /// How far behind this node is, or zero if that is only a moment's stall. Members that send without restraint
    /// do not add to it.
    pub fn lag(&self, now: Instant) -> Duration {
        Some(self.usual).filter(|&usual| usual > LEAST_LAG && now < self.last.1 + LONGEST).unwrap_or_default()
    }

    pub fn defer(&self, timeout: Instant) -> Instant {
        timeout.max(self.until)
    }

    /// Whether the timers that judge a loss may run now.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        self.since.take_if(|_| now >= self.until);
        now >= self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timers_wait_for_a_backlog_but_not_for_ever() {
        let (mut backlog, at) = (Backlog::default(), |ms| Instant::ZERO + Duration::from_millis(ms));
        let mut turn = |now, wait| {
            backlog.handle_datagram(at(now - wait), true);
            let runs = backlog.take_turn(at(now));
            backlog.judge(at(now));
            runs
        };
        assert_eq!((50..300).filter(|&now| turn(now, 40)).collect::<Vec<_>>(), [50, 150, 250]);
        assert!(!turn(300, 0) && turn(301, 0));
    }

    #[test]
    fn a_deadline_waits_for_what_came_before_it_only_while_datagrams_keep_coming() {
        let (mut backlog, at) = (Backlog::default(), |ms| Instant::ZERO + Duration::from_millis(ms));
        backlog.handle_datagram(at(500), true);
        backlog.judge(at(1000));
        assert_eq!([550, 900, 2000].map(|ms| backlog.reaches(at(ms))), [1050, 1100, 2000].map(at));
    }
}
