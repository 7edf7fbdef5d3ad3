//! The venue-wide hold, and the notices that go ahead of a batch.

use std::time::Duration;

use evencast_proto::notice::Notice;
use evencast_proto::wire::Frame;
use evencast_proto::{MAX_DATAGRAM_BYTES, Production};
use evencast_types::Now;

use crate::net::{Net, id, ms};

const CLERKS: [usize; 4] = [0, 1, 3, 4];

fn holding() -> Net {
    let mut net = Net::new(7, 1).started();
    let reach = (0..7).map(|node| net.core(node).own_reach()).max().unwrap();
    (0..7).for_each(|node| net.core(node).set_tape_terms(CLERKS.map(id).to_vec(), reach));
    net
}

fn notices(net: &mut Net, node: usize) -> Vec<(Now, Notice)> {
    std::mem::take(&mut net.nodes[node].notices)
}

#[test]
fn orders_that_are_submitted_together_in_any_city_get_the_same_instant_and_still_land_together() {
    let mut net = holding();
    (0..7).for_each(|node| _ = net.submit(node, 1, b"buy").unwrap());
    net.run(ms(400));
    let instants: Vec<_> = (1..7)
        .map(|from| {
            net.nodes[0]
                .reads
                .iter()
                .rfind(|it| it.1.header().publisher == id(from))
                .unwrap()
                .1
                .header()
                .instant
        })
        .collect();
    assert!(*instants.iter().max().unwrap() - *instants.iter().min().unwrap() < ms(1) / 10, "{instants:?}");
    assert!((0..7).flat_map(|node| net.lags(node)).all(|lag| lag < ms(1)));
}

#[test]
fn a_held_order_is_accepted_at_once_and_a_steady_flow_is_not_refused() {
    let mut net = holding();
    let sequence = net.submit(6, 1, b"buy").unwrap();
    net.run(ms(2));
    assert!(net.core(6).accepted() > sequence);
    let mut orders = vec![(sequence, 1)];
    orders.extend(net.publish(6, 500, 200, ms(1)));
    net.run(ms(600));
    net.assert_everyone_has(6, &orders);
}

#[test]
fn every_clerk_and_nobody_else_has_a_signed_notice_ten_milliseconds_ahead() {
    let mut net = holding();
    net.submit(3, 1, b"buy").unwrap();
    net.run(ms(400));
    let (read_at, batch) = net.nodes[0].reads.last().unwrap().clone();
    for node in 0..7 {
        let notices = notices(&mut net, node);
        assert_eq!(!notices.is_empty(), CLERKS.contains(&node));
        for (arrived, notice) in notices {
            assert!(notice.is_signed::<Production>(&net.roster) && read_at - arrived.mono >= ms(10));
            assert_eq!(
                (notice.instant, notice.seal),
                (batch.header().instant, Notice::seal_of(&batch.receipt()))
            );
        }
    }
}

#[test]
fn a_publisher_whose_datagrams_wait_ten_milliseconds_still_gives_notice() {
    let mut net = holding();
    let (now, frames) = (net.clock(2), Frame::Unfollow {}.to_bytes());
    while !net.core(2).is_behind() {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (_, length) = net.core(1).seal(id(2), &frames, &mut datagram).unwrap();
        net.core(2).handle_datagram(Now { mono: now.mono - ms(10), ..now }, &mut datagram[..length]);
        net.core(2).poll_output(now);
    }
    net.submit(2, 1, b"buy").unwrap();
    net.run(ms(400));
    assert!(!notices(&mut net, 0).is_empty());
}

#[test]
fn a_notice_shows_neither_the_size_of_its_batch_nor_a_hash_that_a_guess_could_match() {
    let mut net = holding();
    net.publish(1, 1, 10, ms(300));
    net.publish(1, 100, 200, Duration::ZERO);
    net.run(ms(400));
    let notices = notices(&mut net, 0);
    let sizes: Vec<_> =
        notices.iter().map(|it| Frame::Notice { notice: Box::new(it.1) }.to_bytes().len()).collect();
    assert!(sizes.len() >= 4 && sizes.iter().all(|&size| size == sizes[0]));
    let mut guess = net.nodes[0].reads.last().unwrap().1.receipt();
    guess.signature = [0; 64];
    assert!(notices.iter().all(|it| ![guess.hash(), Notice::seal_of(&guess)].contains(&it.1.seal)));
}

#[test]
fn a_member_cannot_give_notice_in_anothers_name() {
    let mut net = holding();
    let notice = Notice { publisher: id(1), instant: net.clock(0).wall, seal: [1; 32], signature: [0; 64] };
    net.send_frames(2, 0, &Frame::Notice { notice: Box::new(notice) }.to_bytes());
    net.run(ms(10));
    assert_eq!(notices(&mut net, 0), []);
}
