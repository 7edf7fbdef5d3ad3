//! Which sending threads are needed when.

use std::time::Duration;

use evencast_proto::Departure;
use evencast_types::Instant;

use super::flight::LOOSE;
use super::outlet::GROUP;

/// Work is counted in slots this long. A slot's copies should all be out before the next begins.
pub const SLOT_NS: u64 = 32_768;
/// Loose shards are counted in slots this long, together with the copies.
const LONG_SLOT_NS: u64 = 8 * SLOT_NS;
/// A crowd is sealed this long before it begins, so that all is ready, and the sleep before it is a short and exact one.
const SEAL_AHEAD: Duration = Duration::from_micros(700);
/// Slots for two seconds: longer than any burst lasts.
const SLOTS: usize = 1 << 16;

/// When a thread is needed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rota {
    /// When it must be sending.
    pub calls: Vec<Instant>,
    /// About when loose shards need it.
    pub errands: Vec<Instant>,
    /// The blocks of a crowd that it seals ahead, and when it is to seal each.
    pub blocks: Vec<(Instant, usize)>,
}

/// The copies booked into each slot, over all bursts.
pub struct Crew {
    threads: usize,
    copy_ns: u64,
    short: Ring,
    long: Ring,
}

/// The datagrams in each slot, with its number.
struct Ring {
    slot_ns: u64,
    slots: Vec<(u32, u32)>,
}

impl Ring {
    /// Returns the datagrams that the slot had before.
    fn add(&mut self, at: Instant, datagrams: usize) -> usize {
        let (number, count) = (at.as_nanos() / self.slot_ns, self.slots.len());
        let slot = &mut self.slots[number as usize % count];
        let before = if slot.0 == number as u32 { slot.1 } else { 0 };
        *slot = (number as u32, before + datagrams as u32);
        before as usize
    }
}

impl Crew {
    pub fn new(threads: usize, copy_ns: u32) -> Self {
        let count = |slot_ns| if threads > 1 { SLOTS * SLOT_NS as usize / slot_ns as usize } else { 0 };
        let [short, long] =
            [SLOT_NS, LONG_SLOT_NS].map(|slot_ns| Ring { slot_ns, slots: vec![(0, 0); count(slot_ns)] });
        Self { threads, copy_ns: copy_ns.max(1).into(), short, long }
    }

    pub fn set_cost(&mut self, copy_ns: u32) {
        self.copy_ns = copy_ns.max(1).into();
    }

    /// What these departures newly ask of each thread. The first sends whatever is due, and no more.
    pub fn book(&mut self, exact: &[Departure], loose: &[Departure]) -> Vec<Rota> {
        let Self { threads, copy_ns, ref mut short, ref mut long } = *self;
        let mut rotas = vec![Rota::default(); threads];
        if threads == 1 {
            return rotas;
        }
        let per_thread = |slot_ns: u64| (slot_ns / copy_ns).max(1) as usize;
        let newly_needed = |ring: &mut Ring, wave: &[Departure]| {
            let (before, each) = (ring.add(wave[0].at, wave.len()), per_thread(ring.slot_ns));
            before.div_ceil(each).clamp(1, threads)..(before + wave.len()).div_ceil(each).clamp(1, threads)
        };
        let (mut first, mut crowd_began) = (0_usize, None);
        for wave in exact.chunk_by(|a, b| a.at == b.at) {
            let at = wave[0].at;
            long.add(at, wave.len());
            rotas[newly_needed(short, wave)].iter_mut().for_each(|rota| rota.calls.push(at));
            // A wave that keeps half the crew busy is part of a crowd, whose copies wait for each other.
            if wave.len() >= threads * per_thread(SLOT_NS) / 4 {
                let began = *crowd_began.get_or_insert(at);
                for block in first.div_ceil(GROUP)..(first + wave.len()).div_ceil(GROUP) {
                    rotas[1 + block % (threads - 1)].blocks.push((began - SEAL_AHEAD, block));
                }
            } else {
                crowd_began = None;
            }
            first += wave.len();
        }
        for wave in loose.chunk_by(|a, b| a.at == b.at) {
            rotas[newly_needed(long, wave)]
                .iter_mut()
                .for_each(|rota| rota.errands.push(wave[0].at - LOOSE / 2));
        }
        rotas
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;

    use super::*;

    fn wave(slot: u64, copies: usize) -> Vec<Departure> {
        let at = Instant::from_nanos(slot * SLOT_NS);
        vec![Departure { at, peer: NodeId(1), payload: 0, timed: true, slack_us: 0 }; copies]
    }

    fn called(crew: &mut Crew, departures: &[Departure]) -> Vec<usize> {
        crew.book(departures, &[]).iter().map(|rota| rota.calls.len()).collect()
    }

    #[test]
    fn threads_are_called_in_proportion_to_the_copies_due_together() {
        let mut crew = Crew::new(4, 1024);
        assert_eq!(called(&mut crew, &wave(1, 32)), [0, 0, 0, 0]);
        assert_eq!(called(&mut crew, &wave(2, 65)), [0, 1, 1, 0]);
        assert_eq!(called(&mut crew, &wave(3, 1000)), [0, 1, 1, 1]);
    }

    #[test]
    fn loose_shards_call_no_thread_and_wake_one_only_for_a_long_slots_work() {
        let woken = |shards| {
            let rotas = Crew::new(4, 1024).book(&[], &wave(80, shards));
            assert!(rotas.iter().all(|rota| rota.calls.is_empty() && rota.blocks.is_empty()));
            rotas.iter().filter(|rota| !rota.errands.is_empty()).count()
        };
        assert_eq!([200, 300, 5000].map(woken), [0, 1, 3]);
    }

    #[test]
    fn a_crowd_is_sealed_ahead_however_soon_it_follows_another() {
        let mut crew = Crew::new(4, 1024);
        let blocks =
            |slot| crew.book(&wave(slot, 80), &[]).iter().map(|rota| rota.blocks.len()).sum::<usize>();
        assert_eq!([100, 300, 500, 2000].map(blocks), [10; 4]);
    }

    #[test]
    fn overlapping_bursts_add_up_and_old_ones_do_not() {
        let mut crew = Crew::new(4, 1024);
        assert_eq!(called(&mut crew, &wave(5, 30)), [0, 0, 0, 0]);
        assert_eq!(called(&mut crew, &wave(5, 30)), [0, 1, 0, 0]);
        assert_eq!(called(&mut crew, &wave(5, 30)), [0, 0, 1, 0]);
        assert_eq!(called(&mut crew, &wave(5 + SLOTS as u64, 30)), [0, 0, 0, 0]);
    }
}
