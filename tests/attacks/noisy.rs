//! A listed venue whose routers hold replies back, and whose hosts stall.

use evencast_measure::Variant;
use evencast_world::{ProfileName, RunOptions, Vouch};

use crate::duel::{options, run};
use crate::each_form::assert_none_pays;

fn noisy(attack: &str) -> RunOptions {
    RunOptions { profile: ProfileName::Noisy, vouch: Vouch::All, pin_subnets: true, ..options(attack) }
}

#[test]
fn late_replies_make_nobody_early_or_late() {
    let report =
        run(&RunOptions { seconds: 20.0, ..noisy("slow-replies") }, Variant::Attacked, |_| ()).0.report;
    assert!(report.orders > 1000 && report.head_start_us.p90.unwrap() < 300.0, "{:?}", report.head_start_us);
    assert!(report.early_side_us.max.unwrap() < 300.0, "{:?}", report.early_side_us);
}

#[test]
fn no_queue_at_a_sender_hides_among_late_replies() {
    let forms = ["queue-beside-publisher", "sudden-queue-out", "quick-pulses-out", "flicker-out"];
    assert_none_pays(noisy, forms.map(|form| format!("queue-at-sender:form={form}").parse().unwrap()));
}
