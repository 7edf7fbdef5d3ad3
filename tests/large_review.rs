//! The real commands admit 4,000 members. They run in real time, on a host whose only link leads into the model.

#![cfg(feature = "testbed")]

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use evencast_config::{generate_key, write_join_request, write_statements};
use evencast_netmodel::HostId;
use evencast_netns::{
    ETHERNET_HEADER_BYTES, FrameRing, HostLink, Inlet, Namespace, Netlink, attach_host, in_isolation,
};
use evencast_roster::{Applicant, Application, Listing, Statement};
use evencast_sys::host::clock;
use evencast_types::Instant;
use evencast_world::signers::{Hosts, Sent, Traffic};
use evencast_world::{ProfileName, RunOptions, Venue, Vouch};

struct Linux;

impl Hosts for Linux {
    fn answer(&mut self, _: HostId, _: Instant, _: &[u8]) -> Option<Vec<Sent>> {
        None
    }
}

/// Writes each member's request and the provider's statements. Returns the provider's key, and the files.
fn apply(venue: &Venue, folder: &Path) -> (String, String) {
    let (provider, mut files) = (generate_key(), String::from("sites.statement"));
    let today = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).date();
    let statements = venue.applications().into_iter().map(|it| {
        Statement::new(Listing { checked: Some(today), ..Listing::from(&it.note) }, None, &provider)
    });
    write_statements(&folder.join("sites.statement"), &Vec::from_iter(statements)).unwrap();
    for id in venue.ids() {
        let (secret, file) = (generate_key(), format!("{id}.request"));
        let applicant = Applicant {
            venue: "test".into(),
            name: format!("firm-{id}"),
            key: secret.public().into(),
            address: venue.member(id).address,
            subnet: None,
            gateway: None,
            signer: None,
        };
        write_join_request(&folder.join(&file), &applicant, Application::new(applicant.clone(), &secret))
            .unwrap();
        files += &format!(" {file}");
    }
    (provider.public().to_string(), files)
}

fn admit(profile: ProfileName) {
    if !in_isolation() {
        return;
    }
    let options =
        RunOptions { profile, nodes: 4000, vouch: Vouch::All, pin_subnets: true, ..RunOptions::default() };
    let (venue, folder) = (Venue::build(&options).unwrap(), tempfile::tempdir().unwrap());
    let (network, signer) = (&venue.network, venue.signers()[0]);
    let (address, subnet) = (network.host(signer).address, network.subnet_of(signer));
    let place = HostLink { address, prefix_len: subnet.prefix.prefix_len(), gateway: subnet.gateway };
    let (host, link) =
        attach_host(&Netlink::open(&Namespace::current().unwrap()).unwrap(), "signer", place).unwrap();
    let (mut ring, inlet) = (FrameRing::open(Some(link), 4096).unwrap(), Inlet::open(&host).unwrap());
    let (mut traffic, began_ns) = (Traffic::new(network, signer), clock::now().wall.as_nanos());
    let mut run = |words: &str| {
        let (printed, began) = (folder.path().join("printed"), clock::mono());
        let (mut command, out) =
            (Command::new(env!("CARGO_BIN_EXE_evencast")), File::create(&printed).unwrap());
        command.args(words.split(' ')).current_dir(&folder).stdout(out.try_clone().unwrap()).stderr(out);
        let mut child = host.run(|| command.spawn()).flatten().unwrap();
        while child.try_wait().unwrap().is_none() {
            ring.wait(Duration::from_millis(1));
            let now = Instant::from_nanos(clock::now().wall.as_nanos() - began_ns);
            while let Some((wall_ns, packet)) =
                ring.next(|it| (it.wall_ns, it.bytes[ETHERNET_HEADER_BYTES..].to_vec()))
            {
                // The host also sends some IPv6 by itself.
                if packet[0] >> 4 == 4 {
                    traffic.handle_probe(Instant::from_nanos(wall_ns - began_ns), packet);
                }
            }
            while let Some((at, reply)) = traffic.poll_reply(now, &mut Linux) {
                inlet.deliver(&reply, began_ns + at.as_nanos());
            }
        }
        (fs::read_to_string(printed).unwrap(), clock::mono() - began, child.wait().unwrap().success())
    };
    let ((provider, files), founder) = (apply(&venue, folder.path()), generate_key().public());
    let mut times = Vec::new();
    for words in [
        "venue new test".into(),
        format!("venue add founder 127.0.0.1:7400 {founder}"),
        "venue vouch 127.0.0.0/24 --last-link-us 0".into(),
        "venue found".into(),
        format!("venue provider {provider} 240.0.0.0/4"),
        format!("venue requests --out proposal.toml {files}"),
    ] {
        let (printed, time, has_succeeded) = run(&words);
        assert!(has_succeeded, "{words:.40}: {printed:.2000}");
        times.push(time);
    }
    let (proposing, (printed, reviewing, _)) = (times.pop().unwrap(), run("venue review --json"));
    // The plain report leaves out the sites of which there is nothing to say.
    let printed = String::from_iter(printed.split_whitespace());
    let count = |outcome| printed.matches(&format!("\"outcome\":\"{outcome}\"")).count();
    let [agreed, unsettled, suspect, contradicted] =
        ["agrees", "unsettled", "suspect", "contradicted"].map(count);
    println!("{profile}: proposed in {proposing:.0?}, reviewed in {reviewing:.0?}");
    println!("{agreed} agree, {unsettled} are unsettled, {suspect} suspect and {contradicted} contradicted");
    println!("the busiest router had {} probes in a second", traffic.busiest_second());
    assert!(proposing.max(reviewing) < Duration::from_secs(600) && contradicted == 0 && agreed > 4000);
}

#[test]
#[ignore = "takes a quarter of an hour, for journal/admitting-thousands.md"]
fn on_a_clean_network() {
    admit(ProfileName::Clean);
}

#[test]
#[ignore = "takes a quarter of an hour, for journal/admitting-thousands.md"]
fn on_a_routed_network() {
    admit(ProfileName::Routed);
}
