//! From nothing to a signed venue.

use std::fs;
use std::process::{Command, Output};

use crate::signers::found;
use crate::venue::{Venue, wait_until};

const ANCHOR: &str = "198.19.0.1";

/// Firms with a host and a directory each. The venue's own namespace is the one router between them.
struct Firms(Venue);

impl Firms {
    fn new(count: usize) -> Self {
        let venue = Venue::new(&[]);
        let host = "ip netns add f$n && ip link add r$n type veth peer name eth0 netns f$n && mkdir f$n &&
            ip address add 198.18.$n.1/25 dev r$n && ip link set r$n up &&
            ip -n f$n address add 198.18.$n.7/25 dev eth0 && ip -n f$n link set eth0 up && ip -n f$n link set lo up &&
            ip -n f$n route add default via 198.18.$n.1";
        venue.shell(&format!(
            "PATH=$PATH:/usr/sbin; rm venue.toml && mount -t tmpfs none /run && echo 1 > /proc/sys/net/ipv4/ip_forward &&
            ip address add {ANCHOR}/32 dev lo && for n in $(seq {count}); do {host} || exit 1; done"
        ));
        Self(venue)
    }

    fn command(&self, firm: usize, arguments: &str) -> Command {
        let mut command = self.0.inside("sh");
        let script = format!("cd f{firm} && exec nsenter --net=/run/netns/f{firm} \"$0\" {arguments}");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_evencast")]);
        command
    }

    #[track_caller]
    fn ends(&self, code: i32, firm: usize, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.command(firm, arguments).output().unwrap();
        let printed = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert_eq!(status.code(), Some(code), "`{arguments}`: {printed}");
        printed
    }

    fn answer(&self, firm: usize, answers: &str) {
        let path = self.0.path(format!("f{firm}/firm{firm}.request"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + answers).unwrap();
    }

    fn send(&self, file: &str, from: usize, to: usize) {
        if from != to {
            fs::copy(self.0.path(format!("f{from}/{file}")), self.0.path(format!("f{to}/{file}"))).unwrap();
        }
    }
}

#[test]
fn ten_firms_found_a_venue_with_five_commands_each_and_all_are_fair() {
    let (mut firms, all) = (Firms::new(10), 1..=10);
    for firm in all.clone() {
        let joined = firms.ends(0, firm, &format!("join exchange firm{firm} --signer"));
        assert!(
            joined.contains(&format!("198.18.{firm}.0/25"))
                && joined.contains(&format!("gateway  198.18.{firm}.1"))
        );
        firms.answer(firm, &format!("last_link_us = 0\nanchor = \"{ANCHOR}\"\nanswered = 2026-12-31\n"));
        firms.send(&format!("firm{firm}.request"), firm, 1);
    }
    let proposed = firms.ends(0, 1, "venue propose requests *.request");
    assert!(proposed.contains("any 6 of") && !proposed.contains("ask the provider"), "{proposed}");
    std::thread::scope(|scope| {
        all.clone().for_each(|firm| firms.send("proposal.toml", 1, firm));
        let firms = &firms;
        all.clone().for_each(|firm| drop(scope.spawn(move || firms.ends(0, firm, "venue review"))));
    });
    for firm in all.clone() {
        firms.ends(0, firm, "venue sign --provider-asked");
        firms.send("proposal.toml", firm, firm % 10 + 1);
    }
    let submit = |firm| {
        firms.send("proposal.toml", 10, firm);
        firms.ends(0, firm, "venue submit")
    };
    let founded: Vec<_> = all.clone().map(submit).collect();
    assert!(founded.iter().all(|it| *it == founded[0] && it.contains("10 members, roster 1")), "{founded:?}");
    for firm in all.clone() {
        firms.0.start_with(&format!("f{firm}"), firms.command(firm, "node"));
    }
    for firm in all {
        wait_until(|| firms.command(firm, "status").output().unwrap().status.success());
    }
    firms.ends(0, 3, "publish --timeout 60 first");
    assert!(firms.ends(0, 8, "subscribe --from beginning --count 1").contains("first"));
}

#[test]
fn a_founding_says_what_each_member_lacks_and_a_later_request_goes_the_same_way() {
    let firms = Firms::new(3);
    firms.ends(0, 1, "join exchange firm1 --signer");
    firms.ends(0, 2, "join exchange firm2");
    firms.answer(1, "last_link_us = 40\n");
    firms.ends(0, 1, "venue propose requests --no-probes firm1.request ../f2/firm2.request");
    firms.ends(0, 1, "venue sign --provider-asked");
    let founded = firms.ends(0, 1, "venue submit");
    assert!(founded.contains("\"firm1\" has facts that its provider has not confirmed"), "{founded}");
    assert!(founded.contains("\"firm2\" has no anchor and no length for its last link"), "{founded}");

    let propose = "venue propose requests --no-probes ../f2/firm2.request ../f3/firm3.request";
    firms.ends(0, 3, "join exchange firm3 --address 198.19.3.3");
    assert!(firms.ends(1, 1, propose).contains("firm3.request: it names no subnet"));
    firms.answer(3, "subnet = \"198.19.3.1/29\"\n");
    firms.answer(2, "last_link_us = 70\nanswered = \"2026-12-31\"\n");
    let proposed = firms.ends(0, 1, propose);
    assert!(
        proposed.contains("admits \"firm3\" as node 3") && proposed.contains("lists 198.19.3.0/29"),
        "{proposed}"
    );
    let mut about_firm2 = proposed.lines().filter(|line| line.contains("\"firm2\""));
    assert!(about_firm2.all(|line| line.starts_with("the clerks will be")), "{proposed}");
    assert!(proposed.contains("a last link of 70 us"), "{proposed}");
    assert!(fs::read_to_string(firms.0.path("f3/node.toml")).unwrap().contains("bind = \"0.0.0.0:7400\""));
}

#[test]
fn a_request_that_was_changed_or_is_for_another_venue_is_refused() {
    let firms = Firms::new(2);
    firms.ends(0, 1, "join exchange firm1 --signer");
    firms.ends(0, 2, "join other firm2");
    let propose = |files: &str| firms.ends(1, 1, &format!("venue propose requests --no-probes {files}"));
    assert!(propose("firm1.request ../f2/firm2.request").contains("asks to join \"other\""));
    assert!(propose("firm1.request firm1.request").contains("has the same name"));
    assert!(propose("../f2/firm2.request").contains("no request offers one"));
    let text = fs::read_to_string(firms.0.path("f1/firm1.request")).unwrap();
    fs::write(firms.0.path("f1/changed.request"), text.replace(":7400", ":7401")).unwrap();
    assert!(propose("changed.request").contains("has changed since it was signed"));
    firms.ends(0, 2, "join exchange Z\u{fc}rich");
    let saved =
        fs::read_to_string(firms.0.path("f2/Z\u{fc}rich.request")).unwrap().replace('\u{fc}', "u\u{308}");
    fs::write(firms.0.path("f1/resaved.request"), format!("\u{feff}{}", saved.replace('\n', "\r\n")))
        .unwrap();
    let resaved =
        firms.ends(0, 1, "venue propose --out other.toml requests --no-probes firm1.request resaved.request");
    assert!(resaved.contains("admits \"Z\u{fc}rich\""), "{resaved}");
    firms.answer(1, "last_link_us = \"2 ms\"\n");
    assert!(propose("firm1.request").contains(&format!("firm1.request:{}:", text.lines().count() + 1)));
    assert!(firms.ends(1, 1, "join exchange firm1").contains("exists already"));
}

#[test]
fn no_node_runs_a_founding_that_nobody_has_signed() {
    let venue = Venue::new(&["a", "b"]);
    let config = fs::read_to_string(venue.path("a.toml")).unwrap();
    fs::write(venue.path("a.toml"), format!("signed_only = true\n{config}")).unwrap();
    assert!(venue.fails("node --config a.toml").contains("no signer has signed it"));

    fs::copy(venue.path("venue.toml"), venue.path("other.toml")).unwrap();
    venue.ok(&format!("venue signers --threshold 1 {}", venue.ok("keygen s1.key")));
    venue.ok(&format!("venue --venue other.toml signers --threshold 1 {}", venue.ok("keygen stranger.key")));
    assert_ne!(venue.ok("validate --venue venue.toml"), venue.ok("validate --venue other.toml"));
    assert!(venue.fails("node --config b.toml").contains("is a draft"));

    let draft = fs::read_to_string(venue.path("venue.toml")).unwrap();
    fs::write(venue.path("venue.toml"), draft.replace("signed_founding = true", "")).unwrap();
    assert!(venue.fails("node --config a.toml").contains("no signer has signed it"));
    assert!(venue.ok("validate --config b.toml").contains("which nobody has signed"));

    fs::write(venue.path("venue.toml"), draft).unwrap();
    venue.ok("venue propose vouch 127.0.0.0/24 --gateway 127.0.0.254");
    found(&venue, &["s1"]);
    venue.ok("validate --config a.toml");
    venue.ok("venue propose unvouch 127.0.0.0/24");
    assert!(venue.fails("venue sign --key s1.key").contains("\"b\" has no subnet or anchor"));
}

#[test]
fn joining_for_the_service_leaves_a_key_that_only_its_user_can_read() {
    let firms = Firms::new(1);
    firms.0.shell("mount -t tmpfs none /etc && echo evencast:x:0:0::/:/bin/false > /etc/passwd");
    firms.ends(0, 1, "join exchange firm1 --signer --config /etc/evencast/node.toml");
    firms.0.shell("[ $(stat -c %a /etc/evencast/node.key) = 600 ] && [ $(stat -c %a f1/signer.key) = 600 ]");
    firms.0.shell("grep -q /var/lib/evencast /etc/evencast/node.toml");
    for command in ["propose requests --no-probes firm1.request", "sign --provider-asked", "submit", "rekey"]
    {
        firms.ends(0, 1, &format!("venue --config /etc/evencast/node.toml {command}"));
    }
    firms.0.shell("[ $(stat -c %a /etc/evencast/node.key.after-*) = 600 ]");
    firms.ends(0, 1, "validate --config /etc/evencast/node.toml");

    // As if root had copied the files back without their owner.
    firms.0.shell("echo evencast:x:990:990::/:/bin/false > /etc/passwd && chmod 600 /etc/evencast/node.toml");
    for command in ["validate", "doctor"] {
        let output = firms.0.run(&format!("{command} --config /etc/evencast/node.toml"));
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let names = "may not read /etc/evencast/node.key, /etc/evencast/node.toml";
        assert!(!output.status.success() && said.contains(names), "{said}");
    }
    firms.0.shell("echo evencast:x:0:0::/:/bin/false > /etc/passwd");
}

#[test]
fn the_commands_write_configs_that_are_safe_from_a_proxy_and_from_an_unsigned_file() {
    let venue = Venue::new(&[]);
    venue.shell("mv venue.toml unsigned.toml");
    for n in 1..=3 {
        venue.ok(&format!("join test f{n} --address 192.0.2.{n} --signer --config f{n}/node.toml"));
        venue.shell(&format!(r#"mv signer.key {n}.key && echo 'subnet = "192.0.2.0/24"' >> f{n}.request"#));
    }
    let proposed = venue.ok("venue propose requests --no-probes f1.request f2.request f3.request");
    assert!(proposed.contains("any 3 of") && proposed.contains("one lost key"), "{proposed}");
    (1..=3).for_each(|n| drop(venue.ok(&format!("venue sign --provider-asked --key {n}.key"))));
    venue.ok("venue submit");
    venue.ok("config own.toml --key-file f1/node.key --credential-file word");
    for config in
        ["f1/node.toml", "own.toml"].map(|it| evencast_config::NodeConfig::read(&venue.path(it)).unwrap())
    {
        assert!(config.signed_only);
    }
}
