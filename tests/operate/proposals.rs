//! A proposal holds all that was asked for, and a signer is shown all that it would change.

use std::fs;
use std::process::Stdio;

use crate::signers::{enact, found, founded, own_file};
use crate::venue::{Venue, wait_until};

/// Says which of the commands succeeded.
fn at_once(venue: &Venue, commands: impl IntoIterator<Item = String>) -> Vec<bool> {
    let start = |it: String| venue.command(&it).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let running: Vec<_> = commands.into_iter().map(start).collect();
    running.into_iter().map(|mut it| it.wait().unwrap().success()).collect()
}

#[test]
fn a_revocation_to_a_key_that_the_member_has_or_had_is_refused() {
    let venue = founded();
    let new = venue.ok("keygen new.key");
    venue.ok("venue --config c.toml rekey new.key");
    enact(&venue, "requests c-rekey.request");
    assert!(venue.fails(&format!("venue propose revoke c {new}")).contains("has or had the key"));

    let unsigned = Venue::new(&["a"]);
    assert!(
        unsigned
            .fails(&format!("venue revoke a {}", unsigned.ok("pubkey a.key")))
            .contains("has or had the key")
    );
}

#[test]
fn a_file_adds_to_an_open_proposal_and_undoes_none_of_it() {
    let venue = founded();
    venue.ok(&format!("venue propose revoke c {}", venue.ok("keygen new.key")));
    venue.ok("venue propose remove b");
    venue.ok(&format!("venue propose signers --threshold 1 {}", venue.ok("pubkey s1.key")));
    venue.ok("venue export --editable rules.toml");
    venue.shell("sed -i 's/^max_orders_per_s.*/max_orders_per_s = 900/' rules.toml");
    let shown = venue.ok("venue propose from rules.toml");
    for change in
        ["replaces node 3's key", "removes node 2", "makes the signers", "; max_orders_per_s was 50000"]
    {
        assert!(shown.contains(change), "{shown}");
    }
    assert!(venue.fails("venue propose from rules.toml").contains("would change nothing"));
}

#[test]
fn a_proposal_that_another_roster_has_overtaken_is_not_overwritten() {
    let venue = founded();
    venue.ok(&format!("venue propose --out open.toml revoke c {}", venue.ok("keygen new.key")));
    venue.ok("venue propose --out lost.toml clerks a b");
    enact(&venue, "remove b");
    assert!(venue.ok("venue propose --out open.toml reseed").contains("replaces node 3's key"));
    assert!(venue.fails("venue propose --out lost.toml reseed").contains("names as the clerks"));
}

#[test]
fn proposals_and_signatures_made_at_once_all_count() {
    let venue = founded();
    let add = |n| format!("venue propose add m{n} 127.0.0.1:{n} {}", venue.ok(&format!("keygen m{n}.key")));
    assert_eq!(at_once(&venue, (7100..7116).map(add).collect::<Vec<_>>()), [true; 16]);
    for step in ["approve", "sign"] {
        assert_eq!(at_once(&venue, (1..=3).map(|n| format!("venue {step} --key s{n}.key"))), [true; 3]);
    }
    let shown = venue.ok("venue review --no-probes");
    assert!(shown.matches("admits").count() == 16 && shown.contains("with 3 of the 2"), "{shown}");
}

#[test]
fn a_key_signs_one_roster_of_a_number_by_whatever_name_and_however_many_at_once() {
    let venue = founded();
    venue.shell("ln -s s1.key link.key && mkdir 0 1 2 3 4 5 6 7");
    (0..8).for_each(|n| drop(venue.ok(&format!("venue propose --out {n}/p.toml reseed"))));
    (0..8).for_each(|n| drop(venue.ok(&format!("venue approve {n}/p.toml --key s2.key"))));
    let sign = |n: usize| format!("venue sign {n}/p.toml --key {}.key", ["s1", "link"][n % 2]);
    assert_eq!(at_once(&venue, (0..8).map(sign)).iter().filter(|&&is_signed| is_signed).count(), 1);
}

#[test]
fn facts_that_a_member_gets_by_a_rule_or_from_a_wider_prefix_are_asked_about() {
    let venue = founded();
    venue.ok("venue export --editable next.toml");
    let notes = "[[prefix]]\nprefix = '127.0.0.0/28'\npinned = true\n\
                 [[prefix]]\nprefix = '127.0.0.0/24'\nanchors = [{ address = '127.9.0.1', length_us = 40000 }]\n";
    let edited = fs::read_to_string(venue.path("next.toml")).unwrap() + notes;
    fs::write(venue.path("next.toml"), &edited).unwrap();
    enact(&venue, "from next.toml");

    fs::write(venue.path("next.toml"), edited.replace("max_last_link_us = 0", "max_last_link_us = 30000"))
        .unwrap();
    for (change, fact) in [("from next.toml", "30000 us"), ("unvouch 127.0.0.0/28", "40000 us")] {
        venue.shell("rm proposal.toml");
        venue.ok(&format!("venue propose {change}"));
        assert!(venue.ok("venue review --no-probes").contains(fact), "{change}");
        assert!(venue.fails("venue sign --key s1.key").contains(fact), "{change}");
    }
}

#[test]
fn a_second_file_does_not_take_back_a_rule_that_the_first_has_changed() {
    let venue = founded();
    venue.ok("venue export --editable next.toml");
    let exported = fs::read_to_string(venue.path("next.toml")).unwrap();
    let [delay, link] = [["max_delay_ms = 175", "max_delay_ms = 100"], ["link_us = 0", "link_us = 900"]];
    let write = |text: String| fs::write(venue.path("next.toml"), text).unwrap();
    write(exported.replace(delay[0], delay[1]));
    venue.ok("venue propose from next.toml");
    write(exported.replace(link[0], link[1]));
    assert!(venue.fails("venue propose from next.toml").contains("would take back"));
    write(exported.replace(link[0], link[1]).replace(delay[0], delay[1]));
    assert!(venue.ok("venue propose from next.toml").contains("max_delay_ms = 100, max_last_link_us = 900"));
}

#[test]
fn a_file_does_not_bring_back_a_signer_an_anchor_or_a_site_that_the_proposal_has_taken_away() {
    let (venue, site) = (founded(), "192.0.2.0/25");
    venue.ok(&format!("venue propose vouch {site} --anchor 203.0.113.1=2600 --anchor 203.0.113.2=9000"));
    ["s1", "s2", "s1"]
        .iter()
        .for_each(|name| drop(venue.ok(&format!("venue sign --provider-asked --key {name}.key"))));
    venue.ok("venue submit");
    venue.ok("venue export --editable next.toml");
    let exported = fs::read_to_string(venue.path("next.toml")).unwrap();
    let keys = ["pubkey s1.key", "pubkey s2.key", "keygen s9.key"].map(|it| venue.ok(it)).join(" ");
    for (change, [old, new]) in [
        (format!("signers --threshold 3 {keys}"), ["threshold = 2", "threshold = 3"]),
        (format!("unvouch {site} --anchor 203.0.113.2"), ["= 2600", "= 2500"]),
        (format!("unvouch {site} --anchor 203.0.113.2"), ["= 9000", "= 8000"]),
        (format!("unvouch {site}"), ["= 2600", "= 2500"]),
    ] {
        venue.shell("rm -f proposal.toml");
        venue.ok(&format!("venue propose {change}"));
        fs::write(venue.path("next.toml"), exported.replace(old, new)).unwrap();
        assert!(venue.fails("venue propose from next.toml").contains("would take back"), "{change}");
    }
}

#[test]
fn no_command_goes_by_an_older_roster_than_its_node_runs_on() {
    let mut venue = founded();
    own_file(&venue, "a");
    venue.shell("cp venue.toml founding.toml");
    enact(&venue, "reseed");
    venue.shell("cp venue.toml a-venue.toml");
    venue.start("a");
    wait_until(|| venue.status("a")["roster_number"] == 2);
    venue.ok("venue --config a.toml list");
    venue.shell("cp founding.toml a-venue.toml && rm a/rosters.toml");
    for command in
        ["venue --config a.toml list", "validate --config a.toml", "posts borrow b c --config a.toml"]
    {
        assert!(venue.fails(command).contains("the node runs on roster 2"), "{command}");
    }
}

#[test]
fn a_change_of_key_is_finished_with_a_new_key_that_was_kept_elsewhere() {
    let venue = founded();
    let new = venue.ok("keygen new.key");
    venue.ok("venue --config c.toml rekey new.key");
    venue.shell("rm c.key.after-*");
    enact(&venue, "requests c-rekey.request");
    assert!(venue.fails("venue --config c.toml rekey --finish").contains("first give its file"));
    venue.ok("venue --config c.toml rekey new.key");
    venue.ok("venue --config c.toml rekey --finish");
    assert_eq!(venue.ok("pubkey c.key"), new);
}

#[test]
fn a_founding_that_hides_an_earlier_roster_is_refused() {
    let venue = Venue::new(&["puppet"]);
    venue.ok(&format!("venue signers --threshold 1 --pinned-only false {}", venue.ok("keygen s1.key")));
    found(&venue, &["s1"]);
    let first = fs::read_to_string(venue.path("proposal.toml")).unwrap();
    let draft = &first[first.find("\ndraft").unwrap()..first.find("\n[proposal]").unwrap()];
    venue.ok("venue propose reseed");
    let second = fs::read_to_string(venue.path("proposal.toml")).unwrap();
    fs::write(venue.path("proposal.toml"), format!("{draft}\n{second}")).unwrap();
    venue.shell("rm venue.toml");
    assert!(venue.fails("venue review --no-probes").contains("this is no founding"));
}

#[test]
fn a_founding_from_an_old_copy_undoes_no_later_change() {
    for (change, cause) in
        [("revoke b", "another draft"), ("add c 127.0.0.1:7003", "would undo what has changed")]
    {
        let venue = Venue::new(&["a", "b"]);
        venue.shell("cp venue.toml copy.toml");
        let signer = venue.ok("keygen signer.key");
        venue.ok(&format!("venue --venue copy.toml signers --threshold 1 --pinned-only false {signer}"));
        venue.ok("venue --venue copy.toml propose founding");
        venue.ok("venue sign");
        venue.ok(&format!("venue {change} {}", venue.ok("keygen new.key")));
        assert!(venue.fails("venue submit").contains(cause));
    }
}

#[test]
fn a_late_founder_does_not_lower_the_threshold() {
    let venue = Venue::new(&[]);
    for n in 1..=7 {
        venue.ok(&format!("join test f{n} --address 192.0.2.{n} --signer --config f{n}/node.toml"));
        venue.shell(&format!(r#"rm signer.key && echo 'subnet = "192.0.2.0/24"' >> f{n}.request"#));
    }
    let first: String = (1..=6).map(|n| format!(" f{n}.request")).collect();
    venue.ok(&format!("venue propose requests --no-probes --threshold 6{first}"));
    assert!(venue.ok("venue propose requests --no-probes f7.request").contains("makes the signers any 6 of"));
}

#[test]
fn every_fact_about_a_site_is_listed_and_a_newcomer_takes_none_away() {
    let venue = Venue::new(&[]);
    for (n, facts) in [(1, "--slow-hop-us 31337"), (2, "")] {
        let key = venue.ok(&format!("keygen {n}.key"));
        venue.ok(&format!(
            "venue add m{n} 192.0.2.{n}:7400 {key} --subnet 192.0.2.0/25 --anchor 203.0.113.{n} {facts}"
        ));
    }
    let listed = venue.ok("venue list");
    assert!(["31337", "203.0.113.1=0", "203.0.113.2=0"].iter().all(|fact| listed.contains(fact)), "{listed}");
}

#[test]
fn a_file_that_was_exported_before_the_newest_roster_undoes_none_of_it() {
    for is_of_a_rule in [false, true] {
        let venue = founded();
        venue.ok("venue export --editable old.toml");
        venue.shell("sed 's/^max_delay_ms.*/max_delay_ms = 100/' old.toml > other.toml");
        let admission = format!("add d 127.0.0.1:7100 {}", venue.ok("keygen d.key"));
        enact(&venue, if is_of_a_rule { "from other.toml" } else { &admission });
        venue.shell("sed -i 's/^max_orders_per_s.*/max_orders_per_s = 900/' old.toml");
        assert!(venue.fails("venue propose from old.toml").contains("would undo what has changed since"));
    }
}

#[test]
fn a_signer_remembers_what_it_signed_though_its_list_has_lost_a_line_end() {
    let venue = founded();
    venue.shell("truncate -s -1 s1.key.signed");
    for file in ["one.toml", "other.toml"] {
        venue.ok(&format!("venue propose --out {file} reseed"));
    }
    for (file, signer) in [("one", "s2"), ("other", "s2"), ("one", "s1")] {
        venue.ok(&format!("venue sign {file}.toml --key {signer}.key"));
    }
    assert!(venue.fails("venue sign other.toml --key s1.key").contains("has signed another roster"));
}

#[test]
fn a_request_that_was_enacted_undoes_no_later_roster() {
    for change in ["move f1 192.0.2.9:7400", "vouch 192.0.2.0/24 --last-link-us 100"] {
        let venue = Venue::new(&[]);
        venue.ok("join test f1 --address 192.0.2.1 --signer --config f1/node.toml");
        venue.shell(r#"printf 'subnet = "192.0.2.0/24"\nlast_link_us = 2400\n' >> f1.request"#);
        for change in ["requests --no-probes f1.request", change] {
            venue.ok(&format!("venue propose {change}"));
            venue.ok("venue sign --provider-asked");
            venue.ok("venue submit");
        }
        assert!(
            venue
                .fails("venue propose requests --no-probes f1.request")
                .contains("would undo what the signers have said")
        );
    }
}

#[test]
fn a_change_of_key_ends_the_old_one_behind_a_link_and_no_file_ends_it_in_silence() {
    let venue = founded();
    let old = venue.ok("pubkey c.key");
    venue.shell("mkdir safe && mv c.key safe && ln -s safe/c.key c.key");
    venue.ok("venue --config c.toml rekey");
    enact(&venue, "requests c-rekey.request");
    venue.ok("venue export --editable next.toml");
    venue.shell(&format!(r#"sed -i 's/"{old}", //; s/^max_delay_ms.*/max_delay_ms = 100/' next.toml"#));
    assert!(venue.fails("venue propose from next.toml").contains("drops one of the two keys"));
    venue.ok("venue --config c.toml rekey --finish");
    assert!(venue.path("c.key").is_symlink() && venue.ok("pubkey safe/c.key") != old);
}

#[test]
fn a_request_does_not_undo_a_correction_that_is_still_in_the_proposal() {
    let venue = Venue::new(&[]);
    venue.ok("join test f1 --address 192.0.2.1 --signer --config f1/node.toml");
    venue.shell(
        r#"printf 'subnet = "192.0.2.0/24"\nlast_link_us = 2400\nanswered = 2025-01-01\n' >> f1.request"#,
    );
    venue.ok("venue propose requests --no-probes f1.request");
    venue.ok("venue propose vouch 192.0.2.0/24 --last-link-us 100 --checked 2025-02-01");
    venue.fails("venue propose requests --no-probes f1.request");
    venue.shell("sed -i 's/2025-01-01/2025-03-01/' f1.request");
    assert!(venue.ok("venue propose requests --no-probes f1.request").contains("2400 us"));
}

#[test]
fn a_file_that_was_enacted_once_undoes_no_later_roster() {
    let venue = founded();
    venue.ok("venue export --editable first.toml");
    for (file, delay_ms) in [("first", 100), ("second", 50)] {
        venue.shell(&format!(
            "sed 's/^max_delay_ms.*/max_delay_ms = {delay_ms}/' first.toml > x && mv x {file}.toml"
        ));
        enact(&venue, &format!("from {file}.toml"));
    }
    assert!(venue.fails("venue propose from first.toml").contains("would undo what has changed since"));
}

/// Three nodes run, and the removal of `c` is ready to be submitted.
fn with_a_leaver() -> Venue {
    let mut venue = founded();
    ["a", "b", "c"].into_iter().for_each(|name| own_file(&venue, name));
    ["a", "b", "c"].into_iter().for_each(|name| venue.start(name));
    ["a", "b", "c"].into_iter().for_each(|name| wait_until(|| venue.status(name)["peers_up"] == 2));
    venue.ok("venue propose remove c");
    ["s1", "s2", "s1"]
        .into_iter()
        .for_each(|signer| drop(venue.ok(&format!("venue sign --key {signer}.key"))));
    venue
}

fn is_for_want_of_peers(error: &str) -> bool {
    error.contains("no peer is known to have it") || error.contains("has no peers now")
}

#[test]
fn a_leavers_own_removal_is_not_called_submitted_while_no_peer_has_it() {
    let venue = with_a_leaver();
    ["a", "b"].into_iter().for_each(|name| venue.signal(name, "STOP"));
    let error = venue.fails("venue --config c.toml submit");
    assert!(is_for_want_of_peers(&error), "{error}");
}

#[test]
fn a_leaver_that_submits_its_own_removal_may_stop_at_once() {
    let mut venue = with_a_leaver();
    let submitted = venue.run("venue --config c.toml submit");
    // On a busy machine the peers may be too slow to say that they have it.
    if !submitted.status.success() {
        assert!(is_for_want_of_peers(&String::from_utf8_lossy(&submitted.stderr)), "{submitted:?}");
    } else {
        venue.stop("c", "KILL");
        wait_until(|| ["a", "b"].iter().any(|name| venue.status(name)["roster_number"] == 2));
    }
}

#[test]
fn tenants_who_were_told_the_same_facts_on_different_days_hold_up_no_later_request() {
    let venue = Venue::new(&[]);
    for n in 1..=3 {
        venue.ok(&format!("join test f{n} --address 192.0.{}.{n} --signer --config f{n}/node.toml", n / 3));
        let answers = format!(r#"subnet = "192.0.{}.0/24"\nanswered = 2025-01-0{n}\n"#, n / 3);
        venue.shell(&format!("rm signer.key && printf '{answers}' >> f{n}.request"));
    }
    venue.ok("venue propose requests --no-probes f1.request f2.request");
    let shown = venue.ok("venue propose requests --no-probes f1.request f3.request");
    assert!(shown.contains("2025-01-02") && !shown.contains("2025-01-01"), "{shown}");
}

#[test]
fn a_founding_in_a_named_copy_undoes_no_later_change_beside_the_node() {
    let venue = Venue::new(&["a", "b"]);
    venue.shell("cp venue.toml copy.toml && cp a.toml node.toml");
    let signer = venue.ok("keygen signer.key");
    venue.ok(&format!("venue --venue copy.toml signers --threshold 1 --pinned-only false {signer}"));
    venue.ok("venue --venue copy.toml propose founding");
    venue.ok("venue --venue copy.toml sign");
    venue.ok(&format!("venue revoke b {}", venue.ok("keygen new.key")));
    assert!(venue.fails("venue --venue copy.toml submit").contains("would undo what has changed since"));
}

/// Each has written its request, with these further answers. The first is the signer.
fn with_tenants<const N: usize>(answers: [&str; N]) -> Venue {
    let venue = Venue::new(&[]);
    for (n, answers) in (1..).zip(answers) {
        let signer = if n == 1 { "--signer" } else { "" };
        venue.ok(&format!("join test f{n} --address 192.0.2.{n} {signer} --config f{n}/node.toml"));
        venue.shell(&format!(r#"printf 'subnet = "192.0.2.0/24"\n{answers}\n' >> f{n}.request"#));
    }
    venue
}

#[test]
fn a_newcomer_may_add_a_fact_but_undoes_no_correction_with_old_answers() {
    let old = r"last_link_us = 2400\nanswered = 2025-01-01";
    let venue = with_tenants([old, old, r#"gateway = "192.0.2.254""#]);
    venue.ok("venue propose requests --no-probes f1.request");
    venue.ok("venue propose vouch 192.0.2.0/24 --last-link-us 100");
    assert!(venue.fails("venue propose requests --no-probes f2.request").contains("would undo"));
    assert!(venue.ok("venue propose requests --no-probes f3.request").contains("192.0.2.254"));
}

#[test]
fn tenants_that_are_proposed_together_get_the_latest_date() {
    let venue = with_tenants(["answered = 2025-01-02", "answered = 2025-01-01", ""]);
    assert!(venue.ok("venue propose requests --no-probes f1.request f2.request").contains("2025-01-02"));
}

#[test]
fn a_removed_members_request_does_not_admit_it_again() {
    let venue = with_tenants([""; 4]);
    for change in ["requests --no-probes f1.request f2.request f4.request", "remove f2"] {
        venue.ok(&format!("venue propose {change}"));
        venue.ok("venue sign --provider-asked");
        venue.ok("venue submit");
    }
    assert!(venue.fails("venue propose requests --no-probes f2.request f3.request").contains("have removed"));
}

#[test]
fn a_landmark_that_the_second_release_allowed_blocks_no_change_of_signers() {
    let venue = Venue::new(&[]);
    venue.ok(&format!("venue add a 192.0.2.7:7400 {}", venue.ok("keygen a.key")));
    let site = "[[prefix]]\nprefix = '192.0.2.0/25'\npinned = true\nlandmarks = ['192.0.2.1']";
    let signers = format!("[signers]\nthreshold = 1\nkeys = ['{}']", venue.ok("keygen signer.key"));
    let text = fs::read_to_string(venue.path("venue.toml")).unwrap();
    fs::write(venue.path("venue.toml"), format!("{text}{site}\n{signers}\n")).unwrap();
    let shown = venue.ok(&format!("venue propose signers --threshold 1 {}", venue.ok("keygen new.key")));
    assert!(shown.contains("makes the signers"), "{shown}");
}

#[test]
fn an_exported_file_that_has_lost_its_comments_or_its_origin_undoes_nothing() {
    let venue = founded();
    let export = |file: &str, edit: &str| {
        venue.ok(&format!("venue export --editable {file}"));
        venue.shell(&format!("sed -i 's/^max_delay_ms.*/max_delay_ms = 100/; /^#/d; {edit}' {file}"));
    };
    let as_release_0_5_0 = r#"s/^exported_from = "\(.*\)"/# Keep this line. Exported from roster \1/"#;
    let edits = [("bare", ""), ("unknown", "/^exported_from/d"), ("older", as_release_0_5_0)];
    edits.iter().for_each(|(file, edit)| export(file, edit));
    enact(&venue, &format!("add d 127.0.0.1:7100 {}", venue.ok("keygen d.key")));
    for (file, _) in edits {
        assert!(
            venue.fails(&format!("venue propose from {file}")).contains("would undo what has changed since")
        );
    }
    // A file that shows that it is newer may remove that member.
    for (file, edit) in [("fresh", ""), ("fresh-older", as_release_0_5_0)] {
        export(file, &format!("{edit}\n/^id = 4/,$d"));
        venue.shell(&format!("sed -i '$d' {file}"));
        assert!(venue.ok(&format!("venue from {file} --out {file}.out")).contains("removes node 4"));
    }
}
