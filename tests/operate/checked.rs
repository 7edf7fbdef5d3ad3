//! The checker, on a venue that loses a node while every kind of client trades.

use std::process::Stdio;
use std::time::Duration;

use crate::venue::{Venue, wait_until};

#[test]
fn every_client_keeps_the_promises_through_a_kill() {
    let mut venue = Venue::started(&["ams", "fra", "nyc"]);
    let apis = "unix:ams.sock unix:fra.sock unix:nyc.sock";
    let mut check = venue.command(&format!("check venue {apis} --seconds 3 --clients rust,python,websocket"));
    check.env("PYTHONPATH", concat!(env!("CARGO_MANIFEST_DIR"), "/clients/python/src"));
    let check = check.stdout(Stdio::piped()).spawn().unwrap();
    wait_until(|| {
        venue.ok("subscribe --api unix:nyc.sock --from beginning --until-live").lines().count() > 50
    });
    venue.stop("ams", "KILL");
    std::thread::sleep(Duration::from_millis(300));
    venue.start("ams");
    let output = check.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}
