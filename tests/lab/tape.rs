//! The hold and the time of day, which every node takes from the tape's clerks.

use serde_json::Value;

use crate::harness::{Up, eventually};

#[test]
fn every_city_holds_for_the_same_time_and_a_wrong_clock_goes_by_the_venues() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = scratch.path().join("scenario.toml");
    let timeline = r#"
        [[phase]]
        name = "one clock is slow"
        seconds = 600
        event = [{ do = "clock-step", nodes = "any", at_s = 0, by_s = -30 }]"#;
    std::fs::write(&scenario, timeline).unwrap();
    let up = Up::start(&format!("--nodes 4 --colluders 0 --listed --scenario {}", scenario.display()));
    let names: Vec<_> = up.listing.nodes.iter().map(|node| node.name.as_str()).collect();
    let of_each = |field: &str| -> Vec<i64> {
        names
            .iter()
            .map(|name| up.json::<Value>(name, "status").pointer(field).unwrap().as_i64().unwrap())
            .collect()
    };
    let spread = |figures: &[i64]| figures.iter().max().unwrap() - figures.iter().min().unwrap();
    assert!(spread(&of_each("/farthest_one_way_us")) > 20_000);
    eventually("the holds are equal", || spread(&of_each("/tape/hold_us")) < 2_000);
    eventually("only the slow clock is set right", || {
        let mut offsets_s: Vec<_> =
            of_each("/tape/clock_offset_us").iter().map(|us| (us + 500_000) / 1_000_000).collect();
        offsets_s.sort_unstable();
        offsets_s == [0, 0, 0, 30]
    });

    let began_ns = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    names.iter().for_each(|name| up.publish(name, "", "buy\n"));
    let orders = up.orders(names[0], names.len());
    assert!(
        orders.iter().all(|order| order["instant_ns"].as_u64().unwrap() > began_ns - 1_000_000_000),
        "{orders:?}"
    );
}

#[test]
fn numbers_rise_though_every_disk_is_lost_and_a_clock_has_gone_back() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = scratch.path().join("scenario.toml");
    let timeline = r#"
        [[phase]]
        name = "nothing but the other clocks remembers the numbers"
        seconds = 600
        event = [
            { do = "kill", nodes = "all", at_s = 0 },
            { do = "clock-step", nodes = [0], at_s = 0.2, by_s = -3600 },
            { do = "restart", nodes = "all", at_s = 0.5, disk = "wiped" },
        ]"#;
    std::fs::write(&scenario, timeline).unwrap();
    let began_us = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let up =
        Up::start(&format!("--nodes 4 --colluders 0 --estimator none --scenario {}", scenario.display()));
    let name = &up.listing.nodes[0].name;
    eventually("it has started again", || {
        up.json::<Value>(name, "status")["tape"]["clock_offset_us"].as_i64() > Some(3_000_000_000)
    });
    up.publish(name, "", "buy\n");
    let order = &up.orders(name, 1)[0];
    assert!(order["sequence"].as_u64().unwrap() > began_us, "{order}");
}
