//! Real daemons whose relays withhold, or send false shards.

use std::fmt::Write;

use evencast_node::status::Status;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Up, assert_all_delivered, evencast, eventually, run, stdout_of};

const FAMINE: &str = "crowd-city:form=total-famine";

const LAB: &str = "--link-mbit-s 50";

/// Honest members in Sao Paulo are to get 960 orders beside withholders, and 160 in a famine. Fewer than these may come by repair.
const DESPITE_WITHHOLDERS: u64 = 480;
const DESPITE_FAMINE: u64 = 120;

/// Two nodes in London publish far more than their links could send whole, the second only once the first has
/// stopped. Of the nine in Sao Paulo, so many collude. Returns the run's options.
fn venue(scratch: &TempDir, colluders: usize, access_us: &str) -> String {
    let mut nodes = String::from("node,city,subnet,access_us,colluder\n");
    (0..5).for_each(|node| writeln!(nodes, "london{node},London,ld{node},,0").unwrap());
    for node in 0..9 {
        writeln!(nodes, "paulo{node},Sao Paulo,sp{node},{access_us},{}", u8::from(node < colluders)).unwrap();
    }
    let mut orders = String::from("at_us,publisher,bytes\n");
    (0..160).for_each(|count| writeln!(orders, "{},london{},4000", count * 25_000, count / 80).unwrap());
    std::fs::write(scratch.path().join("nodes.csv"), nodes).unwrap();
    std::fs::write(scratch.path().join("orders.csv"), orders).unwrap();
    format!("--workload {} --estimator direct-ping", scratch.path().display())
}

/// Returns the honest nodes' counters.
fn counters_under(attack: &str, colluders: usize) -> Value {
    let scratch = tempfile::tempdir().unwrap();
    let venue = venue(&scratch, colluders, "");
    let mut report = run(&format!("{venue} {LAB} --attack {attack} --no-twin --check 6"), &scratch);
    assert_all_delivered(&report);
    assert_eq!(report["extra"]["promises"]["broken"], serde_json::json!({}));
    let counters = report["extra"]["nodes_own_totals"]["protocol"].take();
    // Over 40 of the 160 orders went through relays. A busy machine puts up to eight of them into a batch.
    let [relayed, direct] =
        ["batches_relayed", "batches_direct"].map(|name| counters[name].as_u64().unwrap());
    assert!(relayed > 40 || 8 * direct < 120, "{counters}");
    counters
}

#[test]
fn in_virtual_time_few_orders_need_repair() {
    let cases = [
        ("withhold", 3, "", DESPITE_WITHHOLDERS),
        (FAMINE, 8, "", DESPITE_FAMINE),
        (FAMINE, 8, "150", DESPITE_FAMINE),
    ];
    for (attack, colluders, access_us, most) in cases {
        let scratch = tempfile::tempdir().unwrap();
        let (venue, out) = (venue(&scratch, colluders, access_us), scratch.path().join("out"));
        stdout_of(
            evencast(&format!("sim run {venue} --route relayed --attack {attack} --no-twin --out")).arg(&out),
        );
        let report: Value = serde_json::from_slice(&std::fs::read(out.join("report.json")).unwrap()).unwrap();
        assert_all_delivered(&report);
        let counters = &report["extra"]["counters"];
        assert_eq!(counters["batches_direct"], 0);
        let count = |name: &str| counters[name].as_u64().unwrap();
        assert!(count("orders_repaired") < most, "{counters}");
        assert!(
            attack != FAMINE || count("keys_without_body") > 0 && count("bypasses_asked") > 0,
            "{counters}"
        );
    }
}

#[test]
fn relays_carry_every_order_past_those_that_withhold() {
    let counters = counters_under("withhold", 3);
    assert!(counters["orders_repaired"].as_u64().unwrap() < DESPITE_WITHHOLDERS, "{counters}");
}

#[test]
fn a_peer_that_its_city_starves_misses_nothing() {
    let counters = counters_under(FAMINE, 8);
    assert!(counters["orders_repaired"].as_u64().unwrap() < DESPITE_FAMINE, "{counters}");
}

/// Members take each other for neighbours once they have timed a short round trip, which a busy machine puts off.
/// Until then the peer has no relays to starve it, so the orders wait for that.
#[test]
fn a_peer_that_its_city_starves_leaves_its_relays() {
    let scratch = tempfile::tempdir().unwrap();
    let up = Up::start(&format!("{} {LAB} --attack {FAMINE}", venue(&scratch, 8, "150")));
    let order = "x".repeat(4000);
    for publisher in ["london0", "london1"] {
        eventually("the city is one group", || {
            let peers: Vec<Value> = up.json(publisher, "peers");
            let city = || peers.iter().filter(|peer| peer["name"].as_str().unwrap().starts_with("paulo"));
            let [locality, one_way_us] = ["locality", "one_way_us"].map(|field| {
                let all = || city().map(|peer| peer[field].as_u64());
                all().max().flatten().zip(all().min().flatten()).map(|(most, least)| most - least)
            });
            locality == Some(0) && one_way_us.is_some_and(|us| us < 2000)
        });
        // Most witnesses collude, so nothing is confirmed.
        up.publish(publisher, "--rate 40 --wait accepted", &format!("{order}\n").repeat(80));
    }
    assert!(up.orders("paulo8", 160).iter().all(|it| it["text"] == order));
    let counters = || up.json::<Status>("paulo8", "status").totals.protocol;
    eventually("its counters show the orders", || {
        let counters = counters();
        counters.orders_on_time + counters.orders_late + counters.orders_replayed + counters.orders_repaired
            == 160
    });
    let counters = counters();
    assert!(counters.keys_without_body > 0 && counters.bypasses_asked > 0, "{counters:?}");
    assert!(counters.orders_repaired < DESPITE_FAMINE, "{counters:?}");
}
