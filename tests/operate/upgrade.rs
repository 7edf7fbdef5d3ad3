//! Everything that release 0.1.0 stored opens whole.

use std::fs;

use crate::venue::Venue;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/release-0.1.0");
const NAMES: [&str; 3] = ["ams", "fra", "nyc"];

fn orders(events: &str) -> Vec<&str> {
    events.lines().filter(|line| line.starts_with(r#"{"type":"order""#)).collect()
}

#[test]
fn a_venue_of_the_last_release_goes_on_from_its_files() {
    let mut venue = Venue::new(&[]);
    venue.shell(&format!("cp -r '{FIXTURES}/.' . && chmod 600 *.key"));
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));

    let before = fs::read_to_string(venue.path("events.jsonl")).unwrap();
    let replay = "subscribe --api unix:nyc.sock --json --until-live";
    assert_eq!(orders(&before).len(), 5);
    assert_eq!(orders(&venue.ok(&format!("{replay} --from beginning"))), orders(&before));
    assert_eq!(orders(&venue.ok(&format!("{replay} --cursor cursor.json"))), orders(&before)[3..]);

    venue.stop("fra", "TERM");
    fs::remove_dir_all(venue.path("fra")).unwrap();
    venue.start("fra");
    venue.wait_until_healthy("fra");
    venue.publish("ams", "upgraded");
    let all = ["old-key", "leaver", "first", "new-key", "last", "upgraded"];
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &all));
}
