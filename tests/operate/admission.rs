//! Providers' statements, and admissions that wait for their signers.

use std::fs;

use evencast_config::{generate_key, write_join_request};
use evencast_roster::{Applicant, Application};

use crate::signers::{enact, founded};
use crate::venue::Venue;

const REQUESTS: &str = "venue requests --no-probes";

/// The first three bytes of a firm's subnet.
fn subnet(firm: usize) -> String {
    format!("198.{}.{}", 18 + firm / 2048, firm % 2048 / 8)
}

/// Writes each firm's request, and `sites.toml`. Each has a subnet of its own.
fn apply(venue: &Venue, count: usize) -> String {
    let (mut sites, mut files) = (String::new(), String::new());
    for firm in 0..count {
        let (secret, net, low) = (generate_key(), subnet(firm), firm % 8 * 32);
        let applicant = Applicant {
            venue: "test".into(),
            name: format!("firm-{firm:04}"),
            key: secret.public().into(),
            address: format!("{net}.{}:7400", low + 7).parse().unwrap(),
            subnet: None,
            gateway: None,
            signer: None,
        };
        let application = Application::new(applicant.clone(), &secret);
        write_join_request(&venue.path(format!("{firm}.request")), &applicant, application).unwrap();
        files += &format!("{firm}.request ");
        sites += &format!(
            "[[site]]\nprefix = \"{net}.{low}/27\"\ngateway = \"{net}.{}\"\nlast_link_us = 40\nslow_hop_us = 700\n\
             anchors = [{{ address = \"203.0.113.1\", length_us = 40 }}]\ninlets = [\"100.{}.{}.1\"]\n",
            low + 1,
            firm / 256,
            firm % 256
        );
    }
    fs::write(venue.path("sites.toml"), sites).unwrap();
    files
}

/// The signers trust the provider, which has signed the sites of so many applicants. Returns all their files.
fn with_provider(count: usize) -> (Venue, String) {
    let venue = founded();
    let (key, files) = (venue.ok("keygen provider.key"), apply(&venue, count));
    venue.ok("provider sign sites.toml");
    let untrusted = venue.fails(&format!("{REQUESTS} 0.request sites.statement"));
    assert!(untrusted.contains(&format!("do not trust the key {key}")), "{untrusted}");
    venue.ok(&format!("venue provider {key} 198.18.0.0/15"));
    assert!(venue.fails("venue sign --key s1.key").contains(&format!("is {key} your key")));
    fs::remove_file(venue.path("proposal.toml")).unwrap();
    enact(&venue, &format!("provider {key} 198.18.0.0/15"));
    (venue, files + "sites.statement")
}

fn admit(count: usize) -> Venue {
    let (venue, files) = with_provider(count);
    // Where nearly every site is listed, the rest earn no credit.
    enact(&venue, "vouch 127.0.0.0/24 --last-link-us 0");
    venue.ok(&format!("{REQUESTS} {files}"));
    assert!(!venue.ok("venue review --no-probes").contains("  ask "));
    for step in ["approve", "sign"] {
        for signer in ["s1", "s2"] {
            venue.ok(&format!("venue {step} --key {signer}.key"));
        }
    }
    assert!(venue.ok("venue submit").contains(&format!("{} members", count + 3)));
    venue
}

#[test]
fn requests_that_a_trusted_provider_has_covered_need_no_questions() {
    let venue = admit(70);
    assert!(venue.ok("venue list").contains("198.18.0.0/15"));
    assert!(venue.fails(&format!("{REQUESTS} 0.request sites.statement")).contains("nothing new"));
    enact(&venue, "unvouch 198.18.0.0/27 --last-link");
    assert!(venue.fails(&format!("{REQUESTS} sites.statement")).contains("nothing new; a statement counts"));
}

#[test]
fn a_renewal_keeps_the_facts_that_hold_a_credit_down_and_shows_what_it_changes() {
    let (venue, _) = with_provider(1);
    let ours = "--slow-hop-us 3000 --anchor 203.0.113.9=100 --last-router 203.0.113.7";
    enact(
        &venue,
        &format!("vouch 198.18.0.0/27 --gateway 198.18.0.1 --last-link-us 30 {ours} --checked 2026-01-01"),
    );
    let proposed = venue.ok(&format!("{REQUESTS} sites.statement"));
    let (new, old) = proposed.split_once("; it was ").expect(&proposed);
    let facts =
        ["3000 us late", "203.0.113.1 at 40 us, with the anchor 203.0.113.9 at 100 us", "router 203.0.113.7"];
    assert!(facts.iter().all(|it| new.contains(it)), "{proposed}");
    assert!(new.contains("last link of 40 us") && old.contains("last link of 30 us"), "{proposed}");
}

#[test]
#[ignore = "times the commands, for journal/admitting-thousands.md"]
fn four_thousand_requests_make_one_roster() {
    admit(4000);
}

#[test]
fn a_statement_covers_only_what_its_provider_signed() {
    let (venue, files) = with_provider(2);
    let with = |file: &str, from: &str, to: &str, command: &str| {
        let text = fs::read_to_string(venue.path(file)).unwrap();
        assert!(text.contains(from), "{text}");
        fs::write(venue.path(file), text.replacen(from, to, 1)).unwrap();
        let error = venue.fails(command);
        fs::write(venue.path(file), text).unwrap();
        error
    };
    let (propose, sign) = (&format!("{REQUESTS} {files}"), "provider sign sites.toml");
    assert!(with("sites.statement", "= 40", "= 9000", propose).contains("has changed since it was signed"));
    assert!(
        with("sites.toml", "0.1\"", "0.99\"", sign)
            .contains("sites.toml:1: the gateway 198.18.0.99 is not in")
    );
    assert!(with("sites.toml", "last_link_us", "link", sign).contains("unknown field `link`"));
    assert!(with("sites.toml", "0.32/27", "0.0/27", sign).contains("listed twice"));
    venue.shell("sed 's/^last_link/checked = 2026-01-01\\n&/' sites.toml > old.toml");
    venue.ok("provider sign old.toml");
    assert!(venue.fails(&format!("{REQUESTS} 0.request old.statement")).contains("over 180 days old"));

    // The proposer changes the listing, which comes before the statement.
    venue.ok(propose);
    let approve = "venue approve --key s1.key";
    let longer = with("proposal.toml", "last_link_us = 40", "last_link_us = 9000", approve);
    assert!(longer.contains("at least 9000 us") && longer.lines().count() == 2, "{longer}");
    assert!(with("proposal.toml", "slow_hop_us = 700\n", "", approve).contains("exactly one subnet"));
    let key = venue.ok("pubkey provider.key");
    venue.ok(&format!("venue provider {key} 198.18.0.32/27"));
    let narrowed = venue.fails(approve);
    assert!(
        narrowed.contains("Is 198.18.0.0/27 exactly") && !narrowed.contains("Is 198.18.0.32/27"),
        "{narrowed}"
    );
}

#[test]
fn two_statements_of_one_day_that_differ_are_refused_unless_there_is_a_later_one() {
    let (venue, _) = with_provider(1);
    let sign = |name: &str, days_ago: u32, length_us: u32| {
        let day = format!("$(date -u -d '{days_ago} days ago' +%F)");
        venue.shell(&format!(
            r#"sed "s/^last_link_us.*/checked = {day}\nlast_link_us = {length_us}/" sites.toml > {name}.toml"#
        ));
        venue.ok(&format!("provider sign {name}.toml"));
    };
    sign("slip", 3, 1200);
    venue.shell("sed 's/= 1200/= 120/' slip.toml > right.toml");
    venue.ok("provider sign right.toml");
    for files in ["right.statement slip.statement", "slip.statement right.statement slip.statement"] {
        let error = venue.fails(&format!("{REQUESTS} 0.request {files}"));
        assert!(error.contains("right.statement") && error.contains("slip.statement"), "{error}");
    }
    sign("later", 1, 130);
    let files = "right.statement slip.statement later.statement later.statement right.statement";
    assert!(venue.ok(&format!("{REQUESTS} 0.request {files}")).contains("130 us"));
}

fn numbers_signed(venue: &Venue, signer: &str) -> Vec<String> {
    let signed = fs::read_to_string(venue.path(format!("{signer}.key.signed"))).unwrap();
    signed.lines().map(|it| it.split(' ').nth(1).unwrap().into()).collect()
}

/// An admission that one signer has approved, and then a revocation.
fn with_theft() -> Venue {
    let (venue, files) = with_provider(1);
    venue.ok(&format!("{REQUESTS} {files}"));
    venue.ok("venue approve --key s1.key");
    assert!(venue.ok("venue sign --key s1.key").contains("1 of the 2 approvals"));
    let key = venue.ok("keygen new.key");
    assert!(venue.ok(&format!("venue revoke b {key}")).contains("wrote revocation.toml"));
    venue
}

fn sign_and_submit(venue: &Venue, file: &str) -> String {
    for signer in ["s1", "s3"] {
        venue.ok(&format!("venue sign {file} --key {signer}.key"));
    }
    venue.ok(&format!("venue submit {file}"))
}

#[test]
fn a_revocation_overtakes_an_admission_which_keeps_its_approvals() {
    let venue = with_theft();
    assert!(sign_and_submit(&venue, "revocation.toml").contains("3 members, roster 3"));
    assert!(venue.ok("venue approve --key s3.key").contains("2 of the 2 approvals"));
    assert!(sign_and_submit(&venue, "proposal.toml").contains("4 members, roster 4"));
    assert_eq!(numbers_signed(&venue, "s1"), ["2", "3", "4"]);
}

#[test]
fn an_admission_that_has_a_signature_is_finished_at_once_and_the_revocation_follows() {
    let venue = with_theft();
    venue.ok("venue approve --key s3.key");
    venue.ok("venue sign --key s1.key");
    assert!(venue.fails("venue sign revocation.toml --key s1.key").contains("signed and submitted first"));
    venue.ok("venue sign --key s3.key");
    assert!(venue.ok("venue submit").contains("4 members, roster 3"));
    fs::copy(venue.path("revocation.toml"), venue.path("spent.toml")).unwrap();
    assert!(sign_and_submit(&venue, "revocation.toml").contains("roster 4"));
    assert_eq!(numbers_signed(&venue, "s1"), ["2", "3", "4"]);
    assert!(venue.fails("venue sign spent.toml --key s2.key").contains("roster 4 has been submitted"));
}

/// These are the steps of the last release's manual.
#[test]
fn an_admission_without_a_statement_holds_up_no_revocation() {
    let venue = founded();
    venue.ok(&format!("venue add d 127.0.0.1:7004 {}", venue.ok("keygen d.key")));
    venue.ok("venue sign --key s1.key --provider-asked");
    venue.ok(&format!("venue revoke b {}", venue.ok("keygen new.key")));
    assert!(sign_and_submit(&venue, "revocation.toml").contains("3 members, roster 2"));
    venue.ok("venue sign --key s3.key --provider-asked");
    assert!(venue.fails("venue submit").contains("each signer now runs `evencast venue sign`"));
    venue.ok("venue sign --key s1.key");
    assert!(venue.ok("venue submit").contains("4 members, roster 3"));
}

#[test]
fn a_change_that_admits_nobody_does_not_stop_a_revocation_from_being_proposed() {
    for (step, signers) in [("approve", ["s1", "s3"]), ("sign", ["s2", "s3"])] {
        let venue = founded();
        venue.ok("venue vouch 127.0.0.0/24 --last-link-us 0");
        venue.ok(&format!("venue {step} --key s1.key --provider-asked"));
        let key = venue.ok("keygen new.key");
        let said = venue.ok(&format!("venue revoke b {key}"));
        assert!(said.contains("wrote revocation.toml") && said.ends_with("each command that file"), "{said}");
        for signer in signers {
            venue.ok(&format!("venue sign revocation.toml --key {signer}.key"));
        }
        assert!(venue.ok("venue submit revocation.toml").contains("roster 2"));
    }
}

#[test]
fn any_signer_can_finish_an_approved_admission_without_asking_the_provider() {
    let venue = founded();
    venue.ok(&format!("venue add d 198.18.0.7:7004 {}", venue.ok("keygen d.key")));
    venue.ok("venue vouch 198.18.0.0/24 --last-link-us 40");
    venue.ok("venue approve --key s1.key --provider-asked --accept-late");
    assert!(venue.fails("venue sign --key s2.key --accept-late").contains("--provider-asked"));
    venue.ok("venue sign --key s3.key --provider-asked --accept-late");
    venue.ok("venue sign --key s2.key");
    assert!(venue.ok("venue submit").contains("4 members, roster 2"));
}

#[test]
fn a_move_that_a_thief_may_have_asked_for_does_not_follow_the_revocation() {
    let venue = founded();
    venue.ok("venue move b 127.0.0.1:7777 --out move.toml");
    venue.ok("venue approve move.toml --key s1.key --provider-asked");
    enact(&venue, &format!("revoke b {}", venue.ok("keygen new.key")));
    assert!(venue.fails("venue approve move.toml --key s2.key --provider-asked").contains("does not follow"));
}

#[test]
fn a_trial_changes_its_rules_with_the_same_command() {
    let venue = Venue::new(&["a"]);
    for rate in [1000, 2000] {
        venue.ok(&format!("venue export --editable {rate}.toml"));
        venue.shell(&format!("sed -i 's/^max_orders_per_s.*/max_orders_per_s = {rate}/' {rate}.toml"));
        assert!(venue.ok(&format!("venue from {rate}.toml")).contains("signed roster"));
        assert!(venue.ok("venue list").contains(&format!("max_orders_per_s = {rate}")));
    }
    assert!(venue.fails("venue list --out x").contains("only with a change"));
}
