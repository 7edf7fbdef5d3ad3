use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const PEER: NodeId = NodeId(1);

/// Two ends, 20-25 ms apart.
struct Pair {
    ends: [Links; 2],
    ms: u64,
    rng: ChaCha8Rng,
    in_flight: Vec<(u64, usize, Bytes)>,
    sent: usize,
    /// By the second end.
    received: Vec<Bytes>,
}

fn end(first_number: u32) -> Links {
    let mut links = Links::new(first_number);
    links.set_peers(&[PEER]);
    links.knock(PEER, Bytes::new());
    links
}

impl Pair {
    fn new() -> Self {
        let (ends, rng) = ([end(u32::MAX - 100), end(7)], ChaCha8Rng::seed_from_u64(1));
        let mut pair = Self { ends, ms: 0, rng, in_flight: Vec::new(), sent: 0, received: Vec::new() };
        pair.run(200, 0.0);
        pair
    }

    fn now(&self) -> Instant {
        Instant::ZERO + Duration::from_millis(self.ms)
    }

    fn send(&mut self, message: &Bytes) {
        let now = self.now();
        self.ends[0].send(PEER, message.clone(), now);
    }

    fn run(&mut self, ms: u64, loss: f64) {
        for _ in 0..ms {
            self.ms += 1;
            let now = self.now();
            for (_, to, note) in self.in_flight.extract_if(.., |it| it.0 <= self.ms) {
                self.received.extend(self.ends[to].receive(PEER, note, now).into_iter().filter(|_| to == 1));
            }
            for (from, end) in self.ends.iter_mut().enumerate() {
                end.flush(now, &mut |_, note| {
                    assert!(note.len() <= MOST_NOTE_BYTES);
                    self.sent += usize::from(from == 0);
                    if !self.rng.random_bool(loss) {
                        self.in_flight.push((self.ms + self.rng.random_range(20..25), 1 - from, note));
                    }
                });
            }
        }
    }
}

fn message(length: usize) -> Bytes {
    (0..length).map(|it| (it % 251) as u8).collect()
}

#[test]
fn messages_of_any_size_cross_a_link_that_loses_and_reorders() {
    let mut pair = Pair::new();
    let messages = [1, PIECE_BYTES, PIECE_BYTES + 1, 2 * PIECE_BYTES, 3 << 20].map(message);
    messages.iter().for_each(|it| pair.send(it));
    pair.run(3000, 0.1);
    assert!(messages.iter().all(|it| pair.received.contains(it)));
}

#[test]
fn reordering_alone_causes_few_resends() {
    let mut pair = Pair::new();
    for _ in 0..50 {
        pair.send(&message(20 * PIECE_BYTES));
        pair.run(50, 0.0);
    }
    assert!((1000..1100).contains(&pair.sent), "{}", pair.sent);
}

#[test]
fn a_dead_peer_is_soon_sent_nothing_and_gets_messages_again_after_its_restart() {
    let mut pair = Pair::new();
    pair.send(&message(100_000));
    pair.run(5000, 1.0);
    let sent = pair.sent;
    assert!(sent < 87 * 8, "{sent}");
    pair.send(&message(100_000));
    pair.run(5000, 1.0);
    assert_eq!(pair.sent, sent);
    pair.ends[1] = end(1 << 31);
    pair.run(100, 0.0);
    pair.send(&message(5000));
    pair.run(100, 0.0);
    assert_eq!(pair.received.last(), Some(&message(5000)));
}

#[test]
fn a_peer_that_finishes_no_message_takes_bounded_memory() {
    let mut links = end(0);
    for number in 0..100_000u32 {
        let mut note = BytesMut::zeroed(HEAD_BYTES);
        note.put_u32_le(number / 50_000 * number);
        [number as u16, u16::MAX, 1].into_iter().for_each(|it| note.put_u16_le(it));
        note.put_u8(0);
        links.receive(PEER, note.freeze(), Instant::ZERO);
        assert!(links.peers[&PEER].unfinished_bytes <= MOST_BYTES + PIECE_BYTES);
    }
}

#[test]
fn a_peer_that_is_slow_to_answer_gets_few_notes_again() {
    let mut pair = Pair::new();
    pair.send(&vec![0; 100 * PIECE_BYTES].into());
    let mut sent = 0;
    for ms in 0..1000 {
        let now = pair.now() + Duration::from_millis(ms);
        pair.ends[0].flush(now, &mut |_, _| sent += 1);
    }
    assert!((100..120).contains(&sent), "{sent}");
}

#[test]
fn a_clerk_whose_turns_are_long_sends_as_much_as_one_whose_turns_are_short() {
    let sent_with_turns_of = |ms: usize| {
        let (mut links, peers, mut sent) = (Links::new(0), Vec::from_iter((0..30).map(NodeId)), 0);
        links.set_peers(&peers);
        peers.iter().for_each(|&id| links.knock(id, message(400 * PIECE_BYTES)));
        for now in (100..=300).step_by(ms) {
            links.flush(Instant::ZERO + Duration::from_millis(now), &mut |_, _| sent += 1);
        }
        sent
    };
    assert_eq!([1, 40].map(sent_with_turns_of), [12_000; 2]);
}

#[test]
fn a_new_run_is_acknowledged_though_its_numbers_are_a_little_behind_the_last_ones() {
    let mut pair = Pair::new();
    pair.ends[0] = end(u32::MAX - 100_000);
    pair.ends[1].knock(PEER, Bytes::new());
    pair.run(200, 0.0);
    let before = pair.sent;
    pair.send(&message(10));
    pair.run(2000, 0.0);
    assert_eq!(pair.sent - before, 1);
}

#[test]
fn peers_take_turns_at_the_links_room_and_short_messages_need_none() {
    let (mut links, peers, mut sent) = (Links::new(0), [1, 2, 3].map(NodeId), Vec::new());
    links.set_peers(&peers);
    peers.iter().for_each(|&id| links.knock(id, message(1 << 20)));
    for (ms, room) in [(1, 1), (2, 1), (3, 2), (4, 0)] {
        links.set_room(room);
        if room == 0 {
            links.knock(peers[2], message(50));
        }
        links.flush(Instant::ZERO + STEP * ms, &mut |to, note| sent.push((to.0, note.len() > 100)));
    }
    assert_eq!(sent, [(1, true), (2, true), (3, true), (1, true), (3, false)]);
}
