//! What the thief of a key has sent before the revocation does not bind the new holder.

use evencast_proto::wire::{Frame, Piece};
use evencast_types::{Replacement, Roster, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::{NEW_KEY, revoke, with_keys};
use crate::net::{Net, id, key, ms};
use crate::withdrawals::{batch, head, send_copy};

/// Node 0 starts, and starts again as soon as a peer has its opening.
fn stop_before_the_first_order(net: &mut Net) {
    let before = head(net, 2);
    net.kill(0);
    net.start(0);
    while head(net, 2) == before {
        net.run(ms(1));
    }
    net.kill(0);
    net.run(ms(100));
    net.start(0);
}

#[test]
fn a_thief_leaves_the_new_holder_numbers_however_high_it_goes() {
    follow_a_thief_to_the_ceiling(false);
}

#[test]
fn a_new_holder_above_its_thiefs_ceiling_passes_its_own_unfinished_starts() {
    follow_a_thief_to_the_ceiling(true);
}

fn follow_a_thief_to_the_ceiling(has_unfinished_starts: bool) {
    for (has_signers, is_timed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut net = Net::new(5, 1);
        if has_signers {
            net.roster = Roster::clone(&net.roster).with_history(0, Vec::new()).into();
        }
        let mut net = net.started();
        net.publish(0, 1, 10, ms(500));
        let ceiling = Sequence(Sequence::LIMIT.0 / 4 * 3 + (33 << 44));
        for number in [ceiling - 1, Sequence::LIMIT - (1 << 17)] {
            let previous = head(&mut net, 1);
            let stolen = batch(&net, previous, number, b"stolen");
            let offer = Frame::Offer { piece: Piece::cut(&stolen).next().unwrap() };
            for node in 1..5 {
                if is_timed {
                    send_copy(&mut net, node, &stolen)
                } else {
                    net.send_frames(0, node, &offer.to_bytes())
                }
            }
            net.run(ms(500));
        }
        net.kill(0);
        let revoked = Roster::clone(&with_keys(&net, &[NEW_KEY]));
        let replacement = Replacement { member: id(0), roster: 1, keys: vec![key(NEW_KEY).public()] };
        net.set_roster(revoked.with_history(1, Vec::new()).with_replacements(vec![replacement]).into());
        net.nodes[0].secret = key(NEW_KEY);
        replace_disk(&mut net, 0);
        for _ in 0..2 {
            if has_unfinished_starts {
                stop_before_the_first_order(&mut net);
            }
            net.wait_until_open();
            let (order, _) = net.publish(0, 1, 10, ms(1000))[0];
            assert!(order > ceiling && net.core(0).confirmed() > order, "{has_signers}, {is_timed}");
        }
    }
}

#[test]
fn an_opening_that_passes_over_a_stray_is_not_followed_once_its_key_is_revoked() {
    let mut net = Net::new(7, 2).started();
    net.publish(0, 1, 10, ms(500));
    let previous = head(&mut net, 1);
    split(&mut net, &[&[0, 1]]);
    let (last, _) = net.publish(0, 1, 10, ms(300))[0];
    let stolen = batch(&net, previous, last + 100, b"stolen");
    send_copy(&mut net, 1, &stolen);
    net.run(ms(300));
    revoke(&mut net);
    heal(&mut net);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(1, 0).last().unwrap().0, last);
}
