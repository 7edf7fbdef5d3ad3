//! A revocation waits for no other proposal, file or command.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use evencast_config::{read_key, read_venue_file, try_lock_directory_of, write_chain};
use evencast_roster::Change;

use crate::signers::{enact, founded};
use crate::venue::{Venue, wait_until};

/// Returns what `revoke` printed.
fn revoke(venue: &Venue, member: &str) -> String {
    venue.ok(&format!("venue revoke {member} {}", venue.ok(&format!("keygen new-{member}.key"))))
}

fn sign(venue: &Venue, file: &str, signers: &[&str]) {
    for signer in signers {
        venue.ok(&format!("venue sign {file} --key {signer}.key --provider-asked"));
    }
}

fn sign_and_submit(venue: &Venue, file: &str) -> String {
    sign(venue, file, &["s1", "s3"]);
    venue.ok(&format!("venue submit {file}"))
}

#[test]
fn a_change_that_too_few_signers_want_holds_up_no_revocation() {
    for changes in
        [&["reseed"][..], &["add d 127.0.0.1:7004 KEY", "firm a c"], &["remove c", "clerks a"], &["remove c"]]
    {
        let venue = founded();
        let key = venue.ok("keygen d.key");
        for change in changes {
            venue.ok(&format!("venue {}", change.replace("KEY", &key)));
        }
        sign(&venue, "proposal.toml", &["s1"]);
        assert!(revoke(&venue, "b").contains("wrote revocation.toml"));
        assert!(sign_and_submit(&venue, "revocation.toml").contains("roster 2"));
        // The first signer's approval still counts.
        sign(&venue, "proposal.toml", &["s2", "s3"]);
        assert!(venue.ok("venue submit").contains("roster 3"));
    }
}

#[test]
fn a_change_that_has_a_signature_is_finished_on_sight_and_the_revocation_follows() {
    let venue = founded();
    venue.ok("venue reseed");
    assert!(revoke(&venue, "b").contains("wrote revocation.toml"));
    sign(&venue, "proposal.toml", &["s2", "s1", "s3"]);
    assert!(venue.ok("venue submit").contains("roster 2"));
    assert!(sign_and_submit(&venue, "revocation.toml").contains("roster 3"));
}

/// Its switch to wire 5 names a block, and no node shows whether that has passed.
fn switching_at_a_block() -> Venue {
    let venue = founded();
    let mut chain = read_venue_file(&venue.path("venue.toml")).unwrap().chain.unwrap();
    for (wire, from_block) in [(4, 0), (5, 9_000_000)] {
        let mut switch = chain.propose(vec![Change::SetWire { wire, from_block }]).unwrap();
        ["s1.key", "s2.key"].iter().for_each(|it| switch.sign(&read_key(&venue.path(it)).unwrap()));
        chain.enact(&switch).unwrap();
    }
    write_chain(&venue.path("venue.toml"), &chain).unwrap();
    venue
}

#[test]
fn a_change_that_submit_may_refuse_holds_up_no_revocation() {
    for change in ["share a 2", "firm a c"] {
        let venue = switching_at_a_block();
        venue.ok(&format!("venue {change}"));
        sign(&venue, "proposal.toml", &["s1", "s2", "s3", "s1", "s2", "s3"]);
        venue.fails("venue submit");
        revoke(&venue, "b");
        assert!(sign_and_submit(&venue, "revocation.toml").contains("roster 4"));

        assert!(venue.ok("venue sign --key s1.key").contains("after block 9000000"));
        assert!(venue.ok("venue sign --key s1.key --reviewed-at-node").contains("1 of the 2 signatures"));
        assert!(venue.ok("venue sign --key s2.key").contains("2 of the 2 signatures"));
        assert!(venue.fails("venue submit").contains("after block 9000000"));
    }
}

#[test]
fn a_removal_that_submit_may_refuse_holds_up_no_revocation() {
    let venue = founded();
    enact(&venue, &format!("add d 127.0.0.1:7004 {}", venue.ok("keygen d.key")));
    enact(&venue, "clerks d");
    for founder in ["a", "b", "c"] {
        venue.ok(&format!("venue remove {founder} --out removal.toml"));
    }
    sign(&venue, "removal.toml", &["s1", "s2", "s3"]);
    assert!(venue.ok("venue sign removal.toml --key s1.key").contains("a member that stays"));
    revoke(&venue, "b");
    assert!(sign_and_submit(&venue, "proposal.toml").contains("roster 4"));
}

/// 200.1.
#[test]
fn a_switch_of_wire_that_submit_may_refuse_holds_up_no_revocation() {
    let venue = switching_at_a_block();
    venue.ok("venue wire 5 --at-block 9900000 --out switch.toml");
    sign(&venue, "switch.toml", &["s1", "s2", "s3"]);
    assert!(venue.ok("venue sign switch.toml --key s1.key").contains("did NOT sign"));
    revoke(&venue, "b");
    assert!(sign_and_submit(&venue, "proposal.toml").contains("roster 4"));
}

/// 200.1.
#[test]
fn members_that_stop_after_the_first_signature_do_not_hold_up_a_switch_of_wire() {
    let mut venue = switching_at_a_block();
    venue.start("a");
    venue.ok("venue wire 5 --at-block 9900000");
    sign(&venue, "proposal.toml", &["s1", "s2", "s3"]);
    let review = || venue.fails("venue review --no-probes --config a.toml");
    wait_until(|| review().contains("only 1 of the 3 clerks are ready"));
    venue.ok("venue sign --key s1.key --reviewed-at-node");
    venue.ok("venue sign --key s2.key");
    assert!(venue.ok("venue submit --config a.toml").contains("roster 4"));
}

#[test]
fn a_revocation_does_not_carry_a_removal_that_nobody_signed() {
    let venue = founded();
    venue.ok("venue remove c --out declined.toml");
    enact(&venue, "reseed");
    fs::rename(venue.path("declined.toml"), venue.path("proposal.toml")).unwrap();
    assert!(revoke(&venue, "b").contains("wrote revocation.toml"));
    assert!(sign_and_submit(&venue, "revocation.toml").contains("3 members, roster 3"));
}

#[test]
fn a_new_signer_who_never_signs_holds_up_no_revocation() {
    let venue = founded();
    let keys =
        ["pubkey s1", "pubkey s2", "pubkey s3", "keygen lost"].map(|it| venue.ok(&format!("{it}.key")));
    venue.ok(&format!("venue signers --threshold 3 {}", keys.join(" ")));
    sign(&venue, "proposal.toml", &["s1", "s2", "s3", "s1"]);
    revoke(&venue, "b");
    assert!(sign_and_submit(&venue, "revocation.toml").contains("roster 2"));
}

#[test]
fn the_proposers_copy_of_an_admission_that_was_enacted_under_a_later_number_is_known_for_that() {
    let venue = founded();
    venue.ok(&format!("venue add d 127.0.0.1:7004 {}", venue.ok("keygen d.key")));
    fs::copy(venue.path("proposal.toml"), venue.path("theirs.toml")).unwrap();
    sign(&venue, "theirs.toml", &["s3"]);
    revoke(&venue, "b");
    sign_and_submit(&venue, "revocation.toml");
    assert!(sign_and_submit(&venue, "theirs.toml").contains("4 members, roster 3"));
    assert!(venue.fails("venue review --no-probes").contains("roster 3 has been submitted already"));
    let proposed = revoke(&venue, "c");
    assert!(proposed.contains("wrote proposal.toml") && !proposed.contains("admits"), "{proposed}");
}

#[test]
fn no_old_file_makes_a_revocation_fail() {
    let venue = founded();
    venue.ok("venue reseed --out lost.toml");
    enact(&venue, "clerks a b");
    fs::rename(venue.path("lost.toml"), venue.path("proposal.toml")).unwrap();
    fs::write(venue.path("revocation.toml"), "[[").unwrap();
    assert!(revoke(&venue, "b").contains("wrote revocation-2.toml"));
    assert!(sign_and_submit(&venue, "revocation-2.toml").contains("roster 3"));
}

#[test]
fn a_revocation_is_enacted_while_an_admission_probes() {
    let mut venue = founded();
    venue.shell(
        "PATH=$PATH:/usr/sbin; ip link add near type veth peer name far && ip link set near up && ip link set far up && \
         ip addr add 198.19.0.7/24 dev near && ip route add default via 198.19.0.1 && \
         ip neigh add 198.19.0.1 lladdr 02:00:00:00:00:01 dev near",
    );
    venue.ok("join test d --address 198.18.0.7 --config d/node.toml");
    venue.shell(r#"echo 'subnet = "198.18.0.0/24"' >> d.request"#);
    let mut probing = venue.command("venue requests d.request");
    probing.stdout(Stdio::null());
    venue.spawn("probing", probing);
    // The raw socket of the probes is the only one in the namespace.
    wait_until(|| venue.inside("grep").args(["-q", ":", "/proc/net/raw"]).status().unwrap().success());
    venue.signal("probing", "STOP");
    drop(try_lock_directory_of(&venue.path("venue.toml")).expect("the probes hold no lock"));
    revoke(&venue, "b");
    assert!(sign_and_submit(&venue, "proposal.toml").contains("3 members, roster 2"));
    venue.signal("probing", "CONT");
    assert!(venue.wait_for_exit("probing").success());
    let proposed = venue.ok("venue review --no-probes");
    assert!(proposed.starts_with("roster 3") && proposed.contains("admits \"d\""), "{proposed}");
}

#[test]
fn a_command_that_waits_for_another_says_so() {
    let venue = founded();
    let lock = try_lock_directory_of(&venue.path("venue.toml")).unwrap();
    let mut command = venue.inside("timeout");
    command.args(["90", env!("CARGO_BIN_EXE_evencast"), "venue", "remove", "b"]);
    let mut waiting = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let said = BufReader::new(waiting.stderr.take().unwrap()).lines().next();
    drop(lock);
    assert!(
        waiting.wait().unwrap().success() && said.unwrap().unwrap().contains("waiting for another command")
    );
}
