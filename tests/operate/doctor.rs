//! `doctor` behind real firewalls and translators.
//!
//!     home -- edge -- core -- far -- one, two
//!
//! `edge` is the router of the host's provider, and `core` its anchor.

use crate::venue::{Venue, wait_until};

const PATH: &str = "PATH=$PATH:/usr/sbin";
const HOME: &str = "198.18.1.7";
const PUBLIC: &str = "198.18.9.7";
const SITE: &str = "198.18.1.0/24 --gateway 198.18.1.1 --anchor 198.18.2.2=0";

const NETWORK: &str = r#"set -e
    mount -t tmpfs none /run
    for box in home edge core far one two; do
        ip netns add $box && ip -n $box link set lo up
        nsenter --net=/run/netns/$box sh -c 'cd /proc/sys/net/ipv4; echo 1 > ip_forward; echo 1 > icmp_errors_use_inbound_ifaddr'
    done
    link() {
        ip link add to-$3 netns $1 type veth peer name to-$1 netns $3
        ip -n $1 address add 198.18.$2/24 dev to-$3 && ip -n $1 link set to-$3 up
        ip -n $3 address add 198.18.$4/24 dev to-$1 && ip -n $3 link set to-$1 up
        ip -n $1 route add default via 198.18.$4
    }
    link home 1.7 edge 1.1; link edge 2.1 core 2.2; link far 3.1 core 3.2; link one 4.7 far 4.1; link two 5.7 far 5.1
    for net in 1 9; do ip -n core route add 198.18.$net.0/24 via 198.18.2.1; done
    for net in 4 5; do ip -n core route add 198.18.$net.0/24 via 198.18.3.1; done"#;

struct Site(Venue);

impl Site {
    /// The roster has the host at `address`, and `site` is what it says of its subnet. No node runs yet.
    fn new(address: &str, site: &str) -> Self {
        let venue = Venue::new(&[]);
        venue.shell(&format!("{PATH}; {NETWORK}"));
        for (name, address) in [("home", address), ("one", "198.18.4.7"), ("two", "198.18.5.7")] {
            let key = venue.ok(&format!("keygen {name}.key"));
            venue.ok(&format!("venue add {name} {address}:7400 {key}"));
            venue.ok(&format!(
                "config {name}.toml --key-file {name}.key --data-dir {name} --listen unix:{name}.sock"
            ));
        }
        venue.ok(&format!("venue vouch {site}"));
        venue.ok("venue vouch 198.18.4.0/24 --gateway 198.18.4.1 --anchor 198.18.3.2=0");
        venue.ok("venue vouch 198.18.5.0/24 --gateway 198.18.5.1 --anchor 198.18.3.2=0");
        if address != HOME {
            venue.shell(r#"sed -i 's/^data_dir.*/&\nbind = "0.0.0.0:7400"/' home.toml"#);
        }
        Self(venue)
    }

    fn command(&self, name: &str, command: &str) -> std::process::Command {
        let mut inside = self.0.inside("nsenter");
        inside.arg(format!("--net=/run/netns/{name}")).arg(env!("CARGO_BIN_EXE_evencast"));
        inside.args([command, "--config", &format!("{name}.toml")]);
        inside
    }

    fn start(mut self, names: &[&str]) -> Self {
        for name in names {
            self.0.start_with(name, self.command(name, "node"));
            wait_until(|| self.0.status(name).is_object());
        }
        self
    }

    fn with_rule(self, name: &str, kind_and_hook: &str, rule: &str) -> Self {
        let chain = format!(
            "chain {} {{ type {kind_and_hook} priority 0; {rule}; }}",
            kind_and_hook.replace(' ', "_")
        );
        self.0.shell(&format!(
            "{PATH}; echo 'table ip test {{ {chain}; }}' | nsenter --net=/run/netns/{name} nft -f -"
        ));
        self
    }

    fn report(&self) -> String {
        String::from_utf8(self.command("home", "doctor").output().unwrap().stdout).unwrap()
    }

    /// The check has the grade and the words, in its finding or its advice.
    #[track_caller]
    fn finds(&self, grade: &str, check: &str, words: &str) -> String {
        let report = self.report();
        assert_eq!(crate::commands::grade(&report, check), grade, "{report}");
        let mut lines = report.lines().skip_while(|line| !line[4..].trim_start().starts_with(check));
        let mut said = lines.next().into_iter().chain(lines.take_while(|line| line.starts_with(' ')));
        assert!(said.any(|line| line.contains(words)), "{report}");
        report
    }
}

const ALL: [&str; 3] = ["one", "two", "home"];

fn behind(name: &str, hook: &str, rule: &str) -> Site {
    Site::new(HOME, SITE).with_rule(name, &format!("filter hook {hook}"), rule).start(&ALL)
}

#[test]
fn a_sound_site_passes_every_check_of_its_network() {
    let site = Site::new(HOME, SITE).start(&ALL);
    site.0.wait_until_healthy("home");
    let report = site.finds("ok", "firewall, ICMP", "as far as 198.18.3.1");
    for check in ["firewall, UDP", "source ports", "gateway", "anchor", "uplink", "distance"] {
        assert_eq!(crate::commands::grade(&report, check), "ok", "{report}");
    }
}

#[test]
fn datagrams_that_the_host_drops_are_told_from_those_that_its_provider_drops() {
    std::thread::scope(|scope| {
        for (name, hook, rule, words) in [
            ("home", "input", "udp dport 7400 drop", "reach the interface, and this host drops them"),
            (
                "home",
                "output",
                "udp sport 7400 drop",
                "own firewall drops the node's datagrams on the way out",
            ),
            (
                "edge",
                "forward",
                "iifname to-core udp dport 7400 drop",
                "this host's firewall is not the cause",
            ),
            (
                "edge",
                "forward",
                "iifname to-home udp sport 7400 drop",
                "are dropped at or just past 198.18.1.1",
            ),
        ] {
            scope.spawn(move || behind(name, hook, rule).finds("FAIL", "firewall, UDP", words));
        }
    });
}

#[test]
fn icmp_that_is_dropped_nearby_is_not_blamed_on_far_routers() {
    std::thread::scope(|scope| {
        for (name, hook, rule, words) in [
            ("home", "input", "icmp type time-exceeded drop", "let ICMP time-exceeded"),
            ("home", "input", "icmp type echo-reply drop", "let ICMP echo-reply in"),
            ("home", "output", "icmp type echo-request drop", "own firewall drops echo requests"),
            ("edge", "forward", "iifname to-core ip protocol icmp drop", "no router past 198.18.1.1"),
            ("edge", "forward", "icmp type time-exceeded drop", "no router past 198.18.1.1"),
            ("edge", "forward", "iifname to-home icmp type echo-request drop", "at or just past 198.18.1.1"),
        ] {
            scope.spawn(move || {
                let site = behind(name, hook, rule);
                wait_until(|| site.0.status("home")["peers_up"] == 2);
                site.finds("FAIL", "firewall, ICMP", words)
            });
        }
    });
}

#[test]
fn source_ports_that_are_dropped_are_named() {
    let rule = "udp sport 61000-61255 drop";
    behind("home", "output", rule).finds("WARN", "source ports", "own firewall drops UDP from its ports");
    behind("edge", "forward", rule).finds("WARN", "source ports", "at or just past 198.18.1.1");
}

#[test]
fn a_translator_is_named_when_it_is_the_cause() {
    let translated = |out: &str| {
        let site = Site::new(PUBLIC, "198.18.9.0/24 --anchor 198.18.2.2=0");
        site.with_rule("edge", "nat hook postrouting", &format!("oifname to-core ip saddr {HOME} {out}"))
    };
    let forward = format!("ip daddr {PUBLIC} dnat to {HOME}");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let site = translated("masquerade random").start(&ALL);
            site.finds("FAIL", "firewall, UDP", "have the NAT forward UDP for 198.18.9.7:7400");
        });
        scope.spawn(|| {
            let site = translated(&format!("snat to {PUBLIC}"));
            let site = site.with_rule("edge", "nat hook prerouting", &forward).start(&ALL);
            site.0.wait_until_healthy("home");
            let report = site.finds("ok", "firewall, ICMP", "as far as 198.18.3.1");
            assert_eq!(crate::commands::grade(&report, "firewall, UDP"), "ok");
        });
        scope.spawn(|| {
            let site = Site::new(HOME, SITE).with_rule("home", "nat hook postrouting", "masquerade random");
            let site = site.start(&ALL);
            site.0.wait_until_healthy("home");
            site.finds("ok", "firewall, ICMP", "as far as 198.18.3.1");
        });
    });
}

#[test]
fn an_open_port_is_never_said_to_be_shut() {
    let site = Site::new(HOME, SITE).start(&["home"]);
    site.finds("FAIL", "firewall, UDP", "their hosts say that no node is running");
    // The peers have another key for this member.
    site.0.shell("cp venue.toml theirs.toml && sed -i 's/venue.toml/theirs.toml/' one.toml two.toml");
    let [ours, theirs] = [site.0.ok("pubkey home.key"), site.0.ok("keygen other.key")];
    site.0.shell(&format!("sed -i s/{ours}/{theirs}/ theirs.toml"));
    site.start(&["one", "two"]).finds("FAIL", "firewall, UDP", "the port is open");
}

#[test]
fn a_wrong_fact_about_the_hosts_own_site_is_named() {
    std::thread::scope(|scope| {
        for (site, check, words) in [
            ("198.18.1.0/24 --gateway 198.18.1.2", "gateway", "default route goes by 198.18.1.1"),
            ("198.18.1.0/25 --gateway 198.18.1.1", "gateway", "this host's subnet is 198.18.1.0/24"),
            ("198.18.1.0/24 --anchor 198.18.2.9=0", "anchor", "no echo comes back from 198.18.2.9"),
            ("198.18.1.0/24 --anchor 198.18.2.2=50000", "uplink", "that is too long"),
            ("198.18.1.0/24 --gateway 198.18.1.1 --last-link-us 50000", "uplink", "that is too long"),
        ] {
            scope.spawn(move || Site::new(HOME, site).finds("WARN", check, words));
        }
    });
}

#[test]
fn a_peer_whose_translator_gives_it_another_port_is_named() {
    let rule = format!("oifname to-core ip saddr {HOME} udp sport 7400 snat to {PUBLIC}:30000");
    let site = Site::new(PUBLIC, "198.18.9.0/24 --anchor 198.18.2.2=0");
    let site = site.with_rule("edge", "nat hook postrouting", &rule).start(&ALL);
    wait_until(|| {
        let report = site.command("one", "doctor").output().unwrap().stdout;
        String::from_utf8_lossy(&report).contains("\"home\" calls from the source port 30000")
    });
}

#[test]
fn a_node_goes_by_its_interfaces_speed_and_a_higher_setting_is_warned_of() {
    let site = Site::new(HOME, SITE);
    site.finds("?", "link speed", "goes by 10000");
    // No virtual interface can be slowed, so the kernel's files are stood in for.
    site.0.shell(&format!(
        "{PATH}; mount -t tmpfs none /sys/class/net && cd /sys/class/net && mkdir to-edge && echo 1000 > to-edge/speed &&
         ip -n home -o link show to-edge | cut -d: -f1 > to-edge/ifindex"
    ));
    site.finds("ok", "link speed", "to-edge runs at 1000 Mbit/s, and this host goes by 1000");
    site.0.shell(r"sed -i 's/^\[sender]/&\nlink_mbit_s = 10000/' home.toml");
    site.finds("WARN", "link speed", "goes by 10000");
}
