//! The time until a sender has seen a queue or a route change, told from read times alone.
//!
//! A spell is an unbroken row of one publisher's batches that one colluder reads early. If a change came between
//! the last fair batch and the spell, the spell is the time that the publisher took to see it. Any other spell
//! is plain gain. One that ends only with the run, or with a later change, does not show that anything was seen,
//! so whatever part of it outlasts the time allowed is plain gain too.
//!
//! A colluder that reads early passes the batch on, if only by repair. So its spell also covers other colluders' later
//! reads of the same batches.
//!
//! Only a link's first queue is news, so what its later pulses pay is plain gain as well.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::input::Peer;
use crate::leads::{Copies, Mean};

/// How much more than its steady lead makes a read early.
const EARLY_NS: i64 = 500_000;
/// The longest that an idle sender, and a busy one, may take to see any change.
const ALLOWED: [Duration; 2] = [Duration::from_secs(90), Duration::from_secs(1)];
/// The time that any sender has to deal with a link whose queue comes and goes.
const QUEUE_IS_NEW: Duration = Duration::from_secs(1);
/// A driver says that a copy queued by the state of the link up to this long after the order.
const QUEUE_KNOWN_WITHIN: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Debug)]
struct EarlyRead {
    submitted: Instant,
    /// When the honest median read it. A change before then can have made it early.
    median: Instant,
    lead_ns: i64,
    orders: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Spells {
    /// When each publisher's batches were submitted.
    batches: BTreeMap<NodeId, Vec<Instant>>,
    /// By publisher and colluder, if a change ever touches either.
    early: BTreeMap<(NodeId, usize), Vec<EarlyRead>>,
    /// By the same, the batches whose timed copy the network lost. One of those does not end a spell.
    lost: BTreeSet<(NodeId, usize, Instant)>,
}

#[derive(Default)]
pub(crate) struct Unseen {
    leads: BTreeMap<(NodeId, usize), Mean>,
    /// The batches of that time, by publisher and submission.
    pub batches: BTreeSet<(NodeId, Instant)>,
    /// At idle senders, and at busy ones.
    pub longest: [Duration; 2],
}

impl Unseen {
    /// The leads that fell in the time before a change was seen.
    pub fn of(&self, publisher: NodeId, colluder: usize) -> Mean {
        self.leads.get(&(publisher, colluder)).copied().unwrap_or_default()
    }
}

impl Peer {
    /// Whether a queue came to its link or left it while a copy submitted then was on its way.
    pub(crate) fn has_queue_changing(&self, submitted: Instant) -> bool {
        let later = &self.upsets[self.upsets.partition_point(|it| it.at < submitted)..];
        later.iter().take_while(|it| it.at < submitted + QUEUE_KNOWN_WITHIN).any(|it| it.is_queue)
    }

    /// When a queue first came to its link, or changed there.
    fn first_queue(&self) -> Option<Instant> {
        self.upsets.iter().find(|it| it.is_queue).map(|it| it.at)
    }

    /// Whether that was while a copy submitted then was on its way, or under a second before.
    pub(crate) fn has_new_queue(&self, [submitted, read]: [Instant; 2]) -> bool {
        self.first_queue().is_some_and(|at| at <= read && submitted < at + QUEUE_IS_NEW)
    }

    fn pulses_again_at(&self, at: Instant) -> bool {
        let place = self.upsets.binary_search_by_key(&at, |it| it.at);
        place.is_ok_and(|place| self.upsets[place].is_queue)
            && self.first_queue().is_some_and(|first| at >= first + QUEUE_IS_NEW)
    }

    fn first_upset_from(&self, from: Instant) -> Option<Instant> {
        self.upsets.get(self.upsets.partition_point(|it| it.at < from)).map(|it| it.at)
    }
}

impl Spells {
    pub fn add(
        &mut self,
        peers: &[Peer],
        publisher: NodeId,
        [submitted, median]: [Instant; 2],
        leads: impl Iterator<Item = (usize, Option<i64>)>,
        orders: u64,
    ) {
        self.batches.entry(publisher).or_default().push(submitted);
        for (colluder, lead_ns) in leads {
            let is_touched = [publisher.index(), colluder].iter().any(|&it| !peers[it].upsets.is_empty());
            if let Some(lead_ns) = lead_ns.filter(|&lead_ns| is_touched && lead_ns > EARLY_NS) {
                let read = EarlyRead { submitted, median, lead_ns, orders };
                self.early.entry((publisher, colluder)).or_default().push(read);
            }
        }
    }

    pub fn add_loss(&mut self, publisher: NodeId, colluder: usize, submitted: Instant) {
        self.lost.insert((publisher, colluder, submitted));
    }

    pub fn unseen(
        &self,
        peers: &[Peer],
        copies: Copies,
        steady_lead_ns: impl Fn(NodeId, usize) -> i64,
    ) -> Unseen {
        let (mut unseen, mut batches) = (Unseen::default(), self.batches.clone());
        batches.values_mut().for_each(|times| times.sort_unstable());
        let mut earliest_ns = BTreeMap::new();
        for (&(publisher, colluder), reads) in &self.early {
            let (mut times, sender) = (batches[&publisher].clone(), &peers[publisher.index()]);
            times.retain(|&it| !self.lost.contains(&(publisher, colluder, it)));
            let least_ns = steady_lead_ns(publisher, colluder) + EARLY_NS;
            let mut reads: Vec<_> = reads.iter().filter(|read| read.lead_ns > least_ns).collect();
            reads.sort_by_key(|read| read.submitted);
            let place = |read: &EarlyRead| times.partition_point(|&it| it < read.submitted);
            let next_upset =
                |from| [sender, &peers[colluder]].iter().filter_map(|peer| peer.first_upset_from(from)).min();
            for spell in reads.chunk_by(|a, b| place(b) <= place(a) + 1) {
                let (first, last) = (spell[0], spell[spell.len() - 1]);
                let last_fair = times[..place(first)].last().copied().unwrap_or(Instant::ZERO);
                let Some(cause) = next_upset(last_fair).filter(|&it| it <= first.median) else { continue };
                if copies == Copies::All && sender.pulses_again_at(cause) {
                    continue;
                }
                let undone = next_upset(cause + Duration::from_nanos(1)).unwrap_or(Instant::NEVER);
                let was_seen = times.get(place(last) + 1).is_some_and(|&fair| fair < undone);
                let (age, kind) =
                    (|read: &EarlyRead| read.submitted.max(cause) - cause, usize::from(sender.busy));
                unseen.longest[kind] = unseen.longest[kind].max(age(last));
                for read in spell.iter().filter(|read| was_seen || age(read) <= ALLOWED[kind]) {
                    let lead_ns = earliest_ns.entry((publisher, read.submitted)).or_insert(0);
                    *lead_ns = read.lead_ns.max(*lead_ns);
                }
            }
        }
        for (&(publisher, colluder), reads) in &self.early {
            let least_ns = steady_lead_ns(publisher, colluder) + EARLY_NS;
            for read in reads.iter().filter(|read| read.lead_ns > least_ns) {
                if earliest_ns.get(&(publisher, read.submitted)).is_some_and(|&it| read.lead_ns <= it) {
                    unseen.leads.entry((publisher, colluder)).or_default().add(read.lead_ns, read.orders);
                }
            }
        }
        unseen.batches = earliest_ns.into_keys().collect();
        unseen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::Upset;

    fn at_ms(ms: u64) -> Instant {
        Instant::from_nanos(ms * 1_000_000)
    }

    /// A busy publisher sends every 10 ms for 4 s, and its queue changes at each of `changes_ms`. Returns the
    /// longest spell in ms, and the mean lead in us of what is left.
    fn judge(changes_ms: &[u64], is_early: impl Fn(u64) -> bool) -> (u128, f64) {
        let upsets = changes_ms.iter().map(|&ms| Upset { at: at_ms(ms), is_queue: true }).collect();
        let peers = [Peer { busy: true, upsets, ..Peer::default() }, Peer::default()];
        let (mut spells, mut all) = (Spells::default(), Mean::default());
        for ms in (0..400).rev().map(|nth| nth * 10) {
            let lead_ns = if is_early(ms) { 4_000_000 } else { 0 };
            spells.add(&peers, NodeId(0), [at_ms(ms), at_ms(ms + 5)], [(1, Some(lead_ns))].into_iter(), 1);
            all.add(lead_ns, 1);
        }
        let unseen = spells.unseen(&peers, Copies::All, |_, _| 0);
        (unseen.longest[1].as_millis(), all.without(unseen.of(NodeId(0), 1)).nanos().unwrap() / 1e3)
    }

    #[test]
    fn the_spell_after_a_change_is_timed_and_set_apart() {
        assert_eq!(judge(&[1000], |ms| (1000..=1200).contains(&ms)), (200, 0.0));
        assert_eq!(judge(&[1000], |ms| (1000..=3000).contains(&ms)), (2000, 0.0));
    }

    #[test]
    fn a_pulse_that_pays_for_as_long_as_it_lasts_was_never_seen() {
        let (longest_ms, left_us) = judge(&[1000, 3000], |ms| (1000..3000).contains(&ms));
        assert!(longest_ms == 1990 && left_us > 1000.0, "{longest_ms} ms, {left_us} us");
    }

    #[test]
    fn a_spell_covers_what_is_passed_on_in_it_but_no_earlier_read_and_none_after_it() {
        let moved = Peer { upsets: vec![Upset { at: at_ms(1000), is_queue: false }], ..Peer::default() };
        let peers = [Peer::default(), moved.clone(), moved];
        let is_covered = |second_ms, second_ns| {
            let mut spells = Spells::default();
            for ms in (0..400).map(|nth| nth * 10) {
                let first_ns = if (1000..=1200).contains(&ms) { 4_000_000 } else { 0 };
                let leads = [(1, Some(first_ns)), (2, (ms == second_ms).then_some(second_ns))];
                spells.add(&peers, NodeId(0), [at_ms(ms), at_ms(ms + 5)], leads.into_iter(), 1);
            }
            spells.unseen(&peers, Copies::All, |_, _| 0).of(NodeId(0), 2).nanos().is_some()
        };
        assert!(is_covered(1100, 3_000_000));
        assert!(!is_covered(1100, 5_000_000) && !is_covered(1300, 3_000_000));
    }

    #[test]
    fn only_the_first_second_of_a_flicker_is_set_apart() {
        let changes_ms: Vec<_> = (20..80).flat_map(|nth| [nth * 50, nth * 50 + 20]).collect();
        let (_, left_us) = judge(&changes_ms, |ms| ms >= 1000 && ms % 50 < 20);
        assert!((850.0..950.0).contains(&left_us), "{left_us} us");
    }

    #[test]
    fn a_relapse_is_gain() {
        let (longest_ms, left_us) = judge(&[1000], |ms| (1000..=1200).contains(&ms) || ms >= 3000);
        assert!(longest_ms == 200 && left_us > 1000.0, "{longest_ms} ms, {left_us} us");
    }

    #[test]
    fn more_changes_do_not_excuse_a_spell_that_never_ends() {
        let (longest_ms, left_us) = judge(&[1000, 1900, 2800, 3700], |ms| ms >= 1000);
        assert!(longest_ms == 2990 && left_us > 2500.0, "{longest_ms} ms, {left_us} us");
    }
}
