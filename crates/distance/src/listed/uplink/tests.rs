use super::*;
use crate::packet::ReplyKind;

const ANCHOR: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

/// Runs checks that take these round trips, behind a link that is vouched for 1 ms.
fn uplink_after(round_trips_us: &[i32]) -> (Uplink, Instant) {
    let exit = Exit { anchor: Some(ANCHOR), to_anchor: Some(Micros(2000)), ..Exit::default() };
    let (mut uplink, mut now) = (Uplink::new(Instant::ZERO, exit, 1, 0.0), Instant::ZERO);
    for &rtt in round_trips_us {
        now = uplink.poll_timeout();
        assert_eq!(uplink.poll(now, None, 0.5), [(Query::echo(ANCHOR), Errand::Check(now))]);
        let heard = Heard {
            from: ANCHOR,
            kind: ReplyKind::Echo,
            rtt: Micros(rtt),
            hops_back: 1,
            serial: None,
            depth: None,
        };
        uplink.handle_check(now, now, Some(heard));
    }
    (uplink, now)
}

fn queue_after(round_trips_us: &[i32]) -> Micros {
    let (mut uplink, now) = uplink_after(round_trips_us);
    uplink.is_vigilant = true;
    uplink.queue(now).max(uplink.faint_queue())
}

#[test]
fn a_queue_below_the_noise_shows_in_the_least_of_eight_checks() {
    assert_eq!(queue_after(&[2_400, 2_620].repeat(8)), Micros::ZERO);
    assert_eq!(queue_after(&[&[2_400][..], &[2_620; 8]].concat()), Micros(200));
}

#[test]
fn a_queue_that_has_always_stood_is_a_queue() {
    assert_eq!(queue_after(&[2_400; 4]), Micros::ZERO);
    assert_eq!(queue_after(&[32_900; 4]), Micros(30_900));
}

/// Every queue that is believed while the anchor answers, is silent and answers again. It is 30 ms away, and so is
/// the hop before it unless the exit says otherwise. `queue_us` is added from just before the silence.
fn queues_through_a_silence(exit: Exit, queue_us: i32) -> Vec<i32> {
    const HOP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 9);
    let (mut uplink, mut queues) = (Uplink::new(Instant::ZERO, exit, 1, 0.0), Vec::new());
    for nth in 0..400 {
        let (now, rtt) = (uplink.poll_timeout(), Micros(30_000 + if nth < 10 { 0 } else { queue_us }));
        let heard = |from, kind| Heard { from, kind, rtt, hops_back: 1, serial: None, depth: None };
        uplink.has_heard_past = true;
        for (query, errand) in uplink.poll(now, Some(Ipv4Addr::BROADCAST), 0.5) {
            let reply = match *query.to.ip() {
                ANCHOR => (!(20..200).contains(&nth)).then(|| heard(ANCHOR, ReplyKind::Echo)),
                to => {
                    let kind = if to == HOP { ReplyKind::Echo } else { ReplyKind::Expired };
                    let nearer = exit.length.map_or(Micros::ZERO, |it| Micros(30_000) - it);
                    Some(Heard { rtt: rtt - nearer, ..heard(HOP, kind) })
                }
            };
            match errand {
                Errand::Check(sent) => _ = uplink.handle_check(now, sent, reply),
                _ => assert!(reply.is_none() || !uplink.handle_recall(now)),
            }
        }
        assert!(nth % 100 != 99 || uplink.router == Some(if nth < 200 { HOP } else { ANCHOR }), "{nth}");
        queues.push(uplink.queue(now).0);
    }
    queues.dedup();
    queues
}

#[test]
fn a_silent_anchor_neither_makes_a_queue_nor_hides_one() {
    let unvouched = Exit { anchor: Some(ANCHOR), ..Exit::default() };
    let with_no_last_link =
        Exit { to_anchor: Some(Micros(30_000)), to_hop: Some(Micros::ZERO), is_unstated: true, ..unvouched };
    let stating = |us| Exit {
        length: Some(Micros(us)),
        to_hop: Some(Micros(us)),
        is_unstated: false,
        ..with_no_last_link
    };
    for exit in [unvouched, with_no_last_link, stating(1000), stating(0)] {
        assert_eq!(queues_through_a_silence(exit, 0), [0]);
        assert_eq!(queues_through_a_silence(exit, 28_000), [0, 28_000]);
    }
}

#[test]
fn one_stall_is_forgotten_and_a_flicker_is_not() {
    assert_eq!(queue_after(&[2_400, 12_400, 2_400, 2_400]), Micros::ZERO);
    assert_eq!(queue_after(&[[2_400, 12_400].repeat(3), vec![2_400]].concat()), Micros(10_000));
}

#[test]
fn a_hop_that_answers_again_after_a_stand_in_keeps_its_least_round_trip() {
    const HOP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 9);
    let exit = Exit { to_hop: Some(Micros(200)), length: Some(Micros(200)), ..Exit::default() };
    let mut uplink = Uplink::new(Instant::ZERO, exit, 1, 0.0);
    let heard =
        |rtt| Heard { from: HOP, kind: ReplyKind::Expired, rtt, hops_back: 1, serial: None, depth: None };
    let queue_at = |uplink: &mut Uplink, rtt| {
        for _ in 0..CHECKS_TO_STAND {
            let now = uplink.poll_timeout();
            uplink.poll(now, Some(Ipv4Addr::BROADCAST), 0.5);
            uplink.handle_check(now, now, Some(heard(rtt)));
        }
        uplink.standing_queue()
    };
    assert_eq!(queue_at(&mut uplink, Micros(660)), Micros::ZERO);
    uplink.stand_in(ANCHOR, Micros(5000));
    uplink.handle_router(Query::echo(Ipv4Addr::BROADCAST).at(SECOND_HOP), heard(Micros(26_660)));
    assert_eq!(queue_at(&mut uplink, Micros(26_660)), Micros(26_000));
}

#[test]
fn a_delay_at_the_limit_of_the_noise_does_not_come_and_go() {
    let taken_off = |round_trips_us: &[i32]| {
        let (uplink, now) = uplink_after(round_trips_us);
        Micros(9000) - uplink.without_queue(now, Micros(9000), Micros(9000))
    };
    let at_the_limit = [&[2_400][..], &[2_870; 12], &[2_760]].concat();
    assert_eq!(taken_off(&at_the_limit), Micros(360));
    assert_eq!(taken_off(&[&at_the_limit[..], &[2_500, 2_760]].concat()), Micros::ZERO);
}
