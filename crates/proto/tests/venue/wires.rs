//! A venue that goes from one wire to the next while it trades.

use std::time::Duration;

use evencast_proto::wire::Release;
use evencast_proto::{ClerkChannel, MAX_DATAGRAM_BYTES, RoutePolicy, WrongRelease};
use evencast_types::{Roster, Sequence, WireSwitch};

use crate::net::{Net, id, ms};
use crate::taping::succeeding;

const NODES: usize = 7;
const THIS: u8 = Release::THIS.wire;
const NEXT: u8 = THIS + 1;

struct Trading {
    net: Net,
    orders: Vec<Vec<(Sequence, u128)>>,
}

impl Trading {
    fn new() -> Self {
        Self::on(THIS)
    }

    fn on(wire: u8) -> Self {
        let mut net = Net::new(NODES, 1);
        net.roster = Roster::clone(&net.roster).with_wire(WireSwitch::new(wire, 0).unwrap()).into();
        net.route = RoutePolicy::Direct;
        Self { net: net.started(), orders: vec![Vec::new(); NODES] }
    }

    /// Each node that takes orders publishes one in turn.
    fn trade(&mut self, span: Duration) {
        let end = self.net.now + span;
        while self.net.now < end {
            for node in 0..NODES {
                if self.net.nodes[node].core.as_ref().is_some_and(|it| it.health().refusal.is_none()) {
                    self.orders[node].extend(self.net.publish(node, 1, 100 + 300 * node, ms(7)));
                }
            }
        }
    }

    fn upgrade(&mut self, node: usize, wires: u8) {
        self.net.kill(node);
        self.trade(ms(500));
        self.net.nodes[node].release = Release::later(wires);
        self.net.start(node);
        self.trade(ms(4000));
    }

    fn sign(&mut self, wire: u8, from_block: u64) {
        let next = Roster::clone(&self.net.roster).with_wire(WireSwitch::new(wire, from_block).unwrap());
        self.net.set_roster(succeeding(&self.net.roster, &next).into());
    }

    fn blocks(&mut self) -> u64 {
        self.net.tape().ledger().blocks()
    }

    fn wires(&mut self) -> [u8; NODES] {
        std::array::from_fn(|node| self.net.core(node).wire())
    }

    fn check_release(&self, node: usize) -> Result<(), WrongRelease> {
        self.net.nodes[node].core.as_ref().unwrap().check_release(self.net.now)
    }

    fn forget_reads(&mut self) {
        self.net.run(ms(1000));
        self.net.nodes.iter_mut().for_each(|node| node.reads.clear());
    }

    fn worst_lag(&self) -> Duration {
        (0..NODES).flat_map(|node| self.net.lags(node)).max().unwrap()
    }

    fn assert_nothing_is_lost(&mut self) {
        self.net.run(ms(3000));
        for (node, orders) in self.orders.iter().enumerate() {
            self.net.assert_everyone_has(node, orders);
            assert_eq!(self.check_release(node), Ok(()));
            let core = self.net.core(node);
            assert_eq!(core.confirmed(), orders.last().unwrap().0 + 1);
            assert_eq!(core.counters().dropped_malformed, 0);
        }
    }
}

#[test]
fn a_venue_rolls_to_the_next_wire_under_load_and_loses_nothing_and_stays_as_fair() {
    let mut venue = Trading::new();
    venue.forget_reads();
    venue.trade(ms(3000));
    let before = venue.worst_lag();

    (0..NODES).for_each(|node| venue.upgrade(node, 1));
    assert_eq!(venue.net.core(0).peer(id(3)).unwrap().release, Some(Release::later(1)));
    venue.forget_reads();
    let block = venue.blocks() + 40;
    venue.sign(NEXT, block);
    while venue.blocks() <= block {
        assert_eq!(venue.wires(), [THIS; NODES]);
        venue.trade(ms(1));
    }
    venue.trade(ms(2000));
    assert_eq!(venue.wires(), [NEXT; NODES]);
    assert!(venue.worst_lag() <= before && before < ms(1), "{:?}, and {before:?} before", venue.worst_lag());
    venue.assert_nothing_is_lost();

    // The release after that no longer reads the old frame.
    (0..NODES).for_each(|node| venue.upgrade(node, 2));
    venue.assert_nothing_is_lost();
}

#[test]
fn a_venue_on_the_last_wire_switches_to_this_one_under_load_and_loses_nothing() {
    let mut venue = Trading::on(THIS - 1);
    venue.trade(ms(2000));
    assert!(!venue.net.core(0).has_wire_5());
    let block = venue.blocks() + 40;
    venue.sign(THIS, block);
    venue.trade(ms(4000));
    assert!((0..NODES).all(|node| venue.net.core(node).has_wire_5()));
    venue.assert_nothing_is_lost();
}

#[test]
fn clerks_channels_open_each_datagram_once_and_follow_a_new_session() {
    let Trading { mut net, .. } = Trading::new();
    let mut channels = [0, 1].map(|node| net.core(node).take_clerk_channel().unwrap());
    assert!(net.core(0).take_clerk_channel().is_none());
    let follow = |net: &mut Net, node, channel: &mut ClerkChannel<_>| {
        std::iter::from_fn(|| net.core(node).poll_session_change()).for_each(|it| channel.follow(it))
    };
    channels.iter_mut().enumerate().for_each(|(node, channel)| follow(&mut net, node, channel));
    let [sender, receiver] = &mut channels;
    let mut out = [0; MAX_DATAGRAM_BYTES];
    let length = sender.seal(id(1), b"vote", &mut out).unwrap().1;
    let vote = out[..length].to_vec();
    let bare = evencast_proto::wire::Frame::BareNotice { instant_ns: 1, seal: [2; 32] }.to_bytes();
    let notice = |net: &mut Net| {
        let mut out = [0; MAX_DATAGRAM_BYTES];
        let length = net.core(0).seal(id(1), &bare, &mut out).unwrap().1;
        out[..length].to_vec()
    };
    let opened = |channel: &mut ClerkChannel<_>, datagram: &[u8]| {
        channel.open(&mut datagram.to_vec()).map(|(envelope, frames)| (envelope.from, frames.to_vec()))
    };
    for (datagram, frames) in [(vote, &b"vote"[..]), (notice(&mut net), &bare)] {
        assert_eq!(opened(receiver, &datagram), Some((id(0), frames.to_vec())));
        assert_eq!(opened(receiver, &datagram), None);
    }

    let stale = notice(&mut net);
    net.kill(0);
    net.start(0);
    net.run(ms(3000));
    follow(&mut net, 1, receiver);
    assert_eq!(opened(receiver, &stale), None);
    assert!(opened(receiver, &notice(&mut net)).is_some());
}

#[test]
fn a_node_that_was_not_upgraded_cannot_read_the_new_copies_and_must_stop_at_the_switch() {
    let mut venue = Trading::new();
    (1..NODES).for_each(|node| venue.upgrade(node, 1));
    let block = venue.blocks() + 40;
    venue.sign(NEXT, block);
    venue.trade(ms(1000));
    assert_eq!(venue.check_release(0), Ok(()));
    venue.trade(ms(2500));
    assert_eq!(venue.check_release(0), Err(WrongRelease::TooOld(NEXT)));
    assert!(venue.net.core(0).counters().dropped_malformed > 0);

    venue.upgrade(0, 1);
    venue.assert_nothing_is_lost();
}

#[test]
fn a_node_that_skips_a_release_must_stop() {
    let mut venue = Trading::new();
    venue.upgrade(0, 2);
    venue.trade(ms(2000));
    assert_eq!(venue.check_release(0), Err(WrongRelease::TooNew(THIS)));
}
