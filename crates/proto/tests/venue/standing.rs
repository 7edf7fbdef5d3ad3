//! What `evencast fairness` shows, against what the taps saw.

use evencast_proto::fairness::{Finding, Standing};
use evencast_proto::wire::Frame;
use evencast_proto::{Conduct, Output, Production};
use evencast_types::Now;

use crate::net::{Net, id, ms};

/// Says that its clock is 40 ms fast, and that every copy comes 90 ms early.
struct Slander;

impl Conduct<Production> for Slander {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output
            && let Some(Frame::Fairness { note: [1, note @ ..] }) = Frame::decode(&mut &frames[..])
        {
            let ((serial, arrived, offsets), _): ((u32, u64, Vec<Option<i32>>), _) =
                postcard::take_from_bytes(note).unwrap();
            let lie = (
                1u8,
                serial,
                arrived + 40_000_000,
                vec![Some(-90_000); offsets.len()],
                Some(0u32),
                None::<u8>,
            );
            *frames = Frame::Fairness { note: &postcard::to_allocvec(&lie).unwrap() }.to_bytes();
        }
        out.push(output);
    }
}

fn standing(net: &mut Net, node: usize, publisher: usize) -> Standing {
    let now = net.now;
    net.core(node).standings(now).into_iter().find(|it| it.publisher == id(publisher)).unwrap()
}

#[test]
fn a_wrong_clock_is_told_from_a_wrong_distance_among_liars() {
    let mut net = Net::new(28, 3);
    (net.nodes[1].clock_step_ns, net.nodes[2].clock_step_ns) = (-25_000_000, 8_000_000);
    let mut net = net.started();
    // Every sender still credits node 3 with where it was.
    net.places_us[3] += 4_000;
    (24..28).for_each(|node| net.core(node).set_conduct(Box::new(Slander)));
    for _ in 0..60 {
        [0, 1].into_iter().for_each(|publisher| drop(net.publish(publisher, 1, 100, ms(100))));
    }

    let near = |shown: Option<i32>, truth: i32| shown.is_some_and(|us| (us - truth).abs() < 500);
    for node in 2..24 {
        let (of_good, of_slow) = (standing(&mut net, node, 0), standing(&mut net, node, 1));
        let late_us = if node == 3 { 4_000 } else { 0 };
        assert!(
            near(of_good.behind_venue_us, late_us) && near(of_slow.behind_venue_us, late_us),
            "{node} {of_good:?} {of_slow:?}"
        );
        assert!(
            near(of_good.clock_us, 0) && near(of_slow.clock_us, -25_000),
            "{node} {of_good:?} {of_slow:?}"
        );
        let expected =
            if node == 3 { [Finding::Undercredited; 2] } else { [Finding::Fair, Finding::WrongClock] };
        assert_eq!([of_good.finding, of_slow.finding], expected, "{node} {of_good:?} {of_slow:?}");
    }
    let now = net.now;
    let summary = net.core(2).fairness(now);
    assert!(near(summary.clock_us, 8_000) && (summary.fair, summary.wrong_clock) == (1, 1), "{summary:?}");
}

#[test]
fn a_node_that_has_heard_too_few_reports_says_so() {
    let mut net = Net::new(28, 4).started();
    net.publish(0, 1, 100, ms(200));
    assert_eq!(standing(&mut net, 5, 0).finding, Finding::Unknown);
}
