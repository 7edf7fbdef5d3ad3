//! `evencast venue suggest`, and signers who follow it while the venue runs.

use std::path::Path;
use std::time::Duration;

use evencast_config::{generate_key, write_key};
use evencast_netns::in_isolation;
use evencast_routers::star::{Addresses, Site, site, star};
use evencast_routers::{Daemons, Rig};
use evencast_types::{Date, PrefixNote};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

use crate::venue::eventually;

#[test]
fn the_commands_that_it_prints_mend_a_signed_venue() {
    if !in_isolation() {
        return;
    }
    let near = Site { trunk: Duration::from_micros(100), uplink: Duration::from_micros(50), ..site(24) };
    let remote = Site { uplink: Duration::from_millis(4), ..near.clone() };
    let world = star(&[near.clone(), near, remote.clone(), remote]);
    let today = Timestamp::now().to_zoned(TimeZone::UTC).date();
    let listed = |site: u8, checked| PrefixNote {
        gateway: Some(Addresses(site).in_subnet(1)),
        checked: Some(checked),
        ..world.facts[usize::from(site)].clone()
    };
    let facts = [
        listed(0, today),
        listed(1, Date::constant(2020, 1, 1)),
        PrefixNote { last_link: None, ..listed(2, today) },
    ];
    let rig = Rig::build(&world.plan).unwrap();
    let mut daemons =
        Daemons::prepare(Path::new(env!("CARGO_BIN_EXE_evencast")), &world, &rig, &facts).unwrap();
    let run =
        |daemons: &Daemons, line: &str| daemons.output(0, &Vec::from_iter(line.split(' '))).expect(line);
    let enact = |daemons: &Daemons| {
        ["venue sign --key 0.signer --provider-asked --accept-late", "venue submit"]
            .map(|it| run(daemons, it))
    };
    let key = generate_key();
    write_key(&daemons.file(0, "signer"), &key).unwrap();
    run(&daemons, &format!("venue signers --threshold 1 {}", key.public()));
    run(&daemons, "venue propose founding");
    enact(&daemons);
    (0..4).for_each(|id| daemons.start(id, "info").unwrap());
    let asked = || {
        let found: Value =
            serde_json::from_str(&daemons.output(0, &["venue", "suggest", "--json"])?).unwrap();
        let questions = found["questions"].as_array().unwrap().iter();
        (found["unknown"] == json!([]))
            .then(|| Value::from_iter(questions.map(|it| json!([it["fact"], it["members"]]))))
    };

    let expected = json!([["subnet", [3]], ["last_link", [2]], ["confirmation", [1]]]);
    eventually("three sites are asked about", || asked().filter(|it| *it == expected));
    let text = run(&daemons, "venue suggest");
    assert!(
        text.contains("\"site3\": served late") && text.contains("Which subnet holds 240.3.0.10?"),
        "{text}"
    );
    let today = today.to_string();
    let answers =
        [("PREFIX", "240.3.0.0/24"), ("GATEWAY", "240.3.0.1"), ("DELAY", "4000"), ("YYYY-MM-DD", &today)];
    for command in text.lines().filter_map(|line| line.strip_prefix("  then  evencast ")) {
        run(
            &daemons,
            &answers.iter().fold(command.to_owned(), |line, (word, answer)| line.replace(word, answer)),
        );
    }
    enact(&daemons);
    eventually("nothing is lacking", || asked().filter(|it| *it == json!([])));
}
