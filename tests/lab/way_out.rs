//! A real daemon whose uplink pulses turns to the lenders that the roster names.

use evencast_node::status::Status;

use crate::harness::{Up, eventually};

/// The five honest members that publish nothing become the lenders.
const NODES: &str = "node,city,subnet,access_us,colluder
publisher,London,shared,150,0
neighbour,London,shared,150,1
peer,New York,p,150,0
a,London,a,150,0
b,London,b,150,0
c,Frankfurt,c,150,0
d,Frankfurt,d,150,0
e,New York,e,150,0
";
const ORDERS: &str = "at_us,publisher,bytes\n0,publisher,99\n1,publisher,99\n900000,peer,99\n";
const SCENARIO: &str = r#"
[[phase]]
name = "pulses"
seconds = 200
event = [{ do = "queue", nodes = "busiest", up_ms = 40, for_s = 0.2, every_s = 0.5 }]
"#;
const TRADED: usize = 100;

#[test]
fn a_publisher_whose_uplink_pulses_has_the_venues_lenders_time_its_orders() {
    let files = tempfile::tempdir().unwrap();
    for (name, text) in [("nodes.csv", NODES), ("orders.csv", ORDERS), ("scenario.toml", SCENARIO)] {
        std::fs::write(files.path().join(name), text).unwrap();
    }
    let dir = files.path().display();
    let up = Up::start(&format!("--workload {dir} --scenario {dir}/scenario.toml --listed --lenders 5"));
    let status = || up.json::<Status>("publisher", "status");
    eventually("it borrows", || {
        Some(status().fleet).is_some_and(|it| it.is_borrowing && it.uplink_queue_us > 35_000)
    });

    up.publish("publisher", "--rate 100", &"buy\n".repeat(TRADED));
    let arrivals_ns = |reader| {
        let orders = up.orders(reader, TRADED).into_iter();
        orders.map(|order| order["arrived_ns"].to_string().trim_matches('"').parse::<i64>().unwrap())
    };
    let leads_ns = arrivals_ns("peer").zip(arrivals_ns("neighbour")).map(|(far, near)| far.abs_diff(near));
    // Timed through the pulse, two orders in five or more would reach these two 40 ms apart.
    let smeared = leads_ns.filter(|&ns| ns > 30_000_000).count();
    assert!(!crate::IS_QUIET || smeared < TRADED / 10, "{smeared}");
    eventually("its keys were split", || status().totals.protocol.batches_split > 0);
    let doctor = format!("doctor --config {}/0/node.toml", up.directory.display());
    eventually("doctor names the neighbour", || {
        let printed = String::from_utf8(up.at("publisher", &doctor).output().unwrap().stdout).unwrap();
        printed.contains(r#"it is shared with "neighbour"; other hosts time"#)
    });
}
