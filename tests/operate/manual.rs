//! Steps of the operator's manual, as it words them.

use crate::venue::Venue;

const MANUAL: &str = include_str!("../../docs/running-a-node.md");

fn between<'a>(text: &'a str, first: &str, last: &str) -> &'a str {
    text.split_once(first).unwrap().1.split_once(last).unwrap().0
}

fn make_certificate(venue: &Venue) {
    venue.shell(&format!("openssl req{} 2> /dev/null", between(MANUAL, "openssl req", "\n```")));
}

#[test]
fn the_certificate_names_the_address_that_the_packaged_prometheus_scrapes() {
    let venue = Venue::new(&[]);
    make_certificate(&venue);
    let target = between(include_str!("../../packaging/prometheus.yml"), "targets: [\"", ":");
    venue.shell(&format!("openssl verify -CAfile api.crt -verify_ip {target} api.crt"));
}

#[test]
fn a_node_with_tokens_and_tls_starts_from_the_backup() {
    let mut venue = Venue::new(&["a"]);
    make_certificate(&venue);
    let tls = r#"a.sock", "tls:127.0.0.1:7443"]\ntls_certificate_file = "api.crt"\ntls_key_file = "api.key""#;
    venue.shell(&format!("sed -i 's/a.sock\"]/{tls}/' a.toml && grep -q api.crt a.toml"));
    venue.ok("token add desk --scope read --config a.toml");
    let listed = between(MANUAL, "**Back up**", "\n");
    let files = [
        ("the key", "a.key"),
        ("the config", "a.toml"),
        ("the venue file", "venue.toml"),
        ("credential", "a.credential"),
        ("TLS", "api.crt api.key"),
    ];
    let files = files.map(|(words, file)| if listed.contains(words) { file } else { "" }).join(" ");
    venue.shell(&format!("tar cf .backup {files} && rm -r * && tar xf .backup"));
    venue.ok("validate --config a.toml");
    venue.start("a");
    crate::venue::wait_until(|| venue.path("a.sock").exists());
}
