//! Files as operators write them, right and wrong.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use evencast_config::*;
use evencast_proto::crypto::SecretKey;
use evencast_types::{Member, NodeId, PrefixNote, PublicKey, Roster, Rules};

fn key(number: u16) -> PublicKey {
    let mut seed = [0; 32];
    seed[..2].copy_from_slice(&number.to_le_bytes());
    SecretKey::from_bytes(seed).public()
}

fn venue() -> String {
    format!(
        r#"version = 1
name = "test"
seed = "{seed}"
[rules]
max_delay_ms = 90
# The founder.
[[member]]
id = 1
name = "ams"
keys = ["{first}"] # since the start
address = "192.0.2.1:7400"
[[member]]
id = 2
name = "sin"
keys = ["{second}"]
address = "198.51.100.1:7400"
[[prefix]]
prefix = "192.0.2.0/25"
landmarks = ["192.0.2.200"]
"#,
        seed = "ab".repeat(32),
        first = key(1),
        second = key(2),
    )
}

const CONFIG: &str = r#"version = 1
key_file = "node.key"
venue_file = "/srv/venue.toml"
data_dir = "data"
[api]
listen = ["127.0.0.1:7411", "unix:api.sock"]
[log]
retention_mib = 64
"#;

#[test]
fn a_roster_of_ten_thousand_survives_writing_and_reading() {
    let member = |id: u16| Member {
        id: NodeId(id),
        name: format!("nœud \"{id}\""),
        keys: (0..=id % 2).map(|second| key(id + 10_000 * second)).collect(),
        address: SocketAddrV4::new(Ipv4Addr::from_bits(0x0a00_0000 + u32::from(id)), 7400),
        gateway: id.is_multiple_of(3).then_some(Ipv4Addr::new(10, 0, 255, 254)),
    };
    let anchors = vec![evencast_types::Anchor::beside(Ipv4Addr::new(10, 1, 0, 1))];
    let note = PrefixNote {
        prefix: "10.0.0.0/16".parse().unwrap(),
        pinned: true,
        last_link: Some(Duration::from_micros(2400)),
        anchors,
        ..PrefixNote::default()
    };
    let rules = Rules {
        max_delay: Duration::from_millis(20),
        max_last_link: Duration::ZERO,
        pinned_only: true,
        max_orders_per_s: 5,
        max_bytes_per_s: 6,
    };
    let roster =
        Roster::new("big".into(), [3; 32], rules, (0..10_000).map(member).collect(), vec![note]).unwrap();
    let dir = tempfile::tempdir().unwrap();
    write_venue(&dir.path().join("venue.toml"), &roster).unwrap();
    assert!(read_venue(&dir.path().join("venue.toml")).unwrap() == roster);
}

#[test]
fn each_fault_in_a_venue_file_names_its_line() {
    let (first, second) = (key(1).to_string(), key(2).to_string());
    let cases = [
        ("version = 1", "version = 2\nlater = true", "1: this file is of version 2"),
        ("abab\"", "ab\"", "3: the seed must be 64 hex digits"),
        ("[rules]", "retired_ids = [2]\n[rules]", "14: the id 2 is in retired_ids"),
        ("max_delay_ms = 90", "max_delay_ms = 1001", "5: max_delay_ms must be from 0 to 1000"),
        ("max_delay_ms", "max_delay", "5: unknown field `max_delay`"),
        ("id = 2", "id = 1", "13: two members have the id 1"),
        ("id = 2", "id = 70000", "13: invalid value"),
        ("id = 2\n", "", "12: missing field `id`"),
        ("\"sin\"", "\"ams\"", "14: two members are named \"ams\""),
        ("\"sin\"", "\"s\\u001bin\"", "14: a name is"),
        (&second, &first, "15: members 1 and 2 have the same key"),
        (&second, &second[1..], "15: a public key is 64 hex digits"),
        (&second, &"0".repeat(64), "15: this is not an Ed25519 public key"),
        (&format!("\"{second}\""), "", "15: member 2 must have one key"),
        ("198.51.100.1:7400", "192.0.2.1:7400", "16: members 1 and 2 have the same address"),
        ("198.51.100.1:7400", "198.51.100.1", "16: \"198.51.100.1\" is not one host's"),
        ("198.51.100.1:7400", "0.0.0.0:7400", "16: \"0.0.0.0:7400\" is not one host's"),
        ("192.0.2.0/25", "192.0.2.1/25", "18: 192.0.2.1/25 has host bits set; write 192.0.2.0/25"),
        ("192.0.2.200", "192.0.2.1", "19: 192.0.2.1 is a member's own address"),
    ];
    for (right, wrong, message) in cases {
        let error = parse_venue(Path::new("v.toml"), &venue().replace(right, wrong)).unwrap_err().to_string();
        assert!(error.starts_with(&format!("v.toml:{message}")), "{error}");
    }
}

#[test]
fn a_last_link_counts_only_for_what_could_be_one_pinned_subnet() {
    let vouching =
        |prefix: &str| format!("[[prefix]]\nprefix = '{prefix}'\npinned = true\nlast_link_us = 2400\n");
    let parse = |tail: &str| parse_venue(Path::new("v.toml"), &(venue() + tail));
    let good = vouching("198.51.100.0/24");
    let neighbours = parse(&(good.clone() + &vouching("198.51.101.0/24"))).unwrap();
    assert_eq!(neighbours.note_on(NodeId(2)).unwrap().last_link, Some(Duration::from_micros(2400)));

    let pinning = |prefix| vouching(prefix).replace("last_link_us = 2400\n", "");
    let cases = [
        (good.replace("true", "false"), "23: last_link_us counts only with pinned = true"),
        (good.replace("2400", "1000001"), "23: last_link_us must be from 0 to 1000000"),
        (good.replace("2400", "-1"), "23: invalid value"),
        (good.replace("2400", "2.4"), "23: invalid type"),
        (good.replace("_us", "_ms"), "23: unknown field `last_link_ms`"),
        (vouching("0.0.0.0/0"), "21: 0.0.0.0/0 cannot be one subnet: one is from /16 to /30"),
        (vouching("198.51.100.1/32"), "21: 198.51.100.1/32 cannot be one subnet"),
        (
            good.clone() + &pinning("198.51.100.128/25"),
            "21: 198.51.100.0/24 cannot be one subnet: it overlaps",
        ),
        (good.clone() + &pinning("198.51.96.0/20"), "21: 198.51.100.0/24 cannot be one subnet: it overlaps"),
    ];
    for (tail, message) in cases {
        let error = parse(&tail).unwrap_err().to_string();
        assert!(error.starts_with(&format!("v.toml:{message}")), "{error}");
    }
    let at_the_end = venue().replace("198.51.100.1:", "198.51.100.255:") + &good;
    assert!(
        parse_venue(Path::new("v"), &at_the_end).unwrap_err().cause.contains("a member has 198.51.100.255")
    );
}

const SITE: &str = r#"[[prefix]]
prefix = "198.51.100.0/24"
pinned = true
gateway = "198.51.100.254"
anchors = [
    { address = "203.0.113.1", length_us = 300 },
    { address = "203.0.113.2", length_us = 900 },
]
last_router = "203.0.113.3"
checked = "2027-01-05"
"#;

#[test]
fn each_false_fact_about_a_site_names_its_line() {
    let nine: String = (10..19).map(|n| format!("{{ address = '203.0.113.{n}' }}, ")).collect();
    let cases = [
        ("pinned = true", "", "23: a gateway counts only in a subnet"),
        ("198.51.100.254", "198.51.101.1", "23: the gateway 198.51.101.1 is not in 198.51.100.0/24"),
        ("198.51.100.254", "198.51.100.1", "23: 198.51.100.1 is a member's own address"),
        ("198.51.100.254", "198.51.100.255", "23: 198.51.100.255 is the first or last address"),
        ("198.51.100.0/24", "198.0.0.0/8", "21: 198.0.0.0/8 cannot be one subnet"),
        ("203.0.113.2", "192.0.2.1", "26: 192.0.2.1 is a member's own address"),
        ("203.0.113.2", "198.51.100.254", "26: the anchor 198.51.100.254 lies in the subnet"),
        ("203.0.113.2", "203.0.113.1", "26: the anchor 203.0.113.1 is listed twice"),
        ("203.0.113.2", "224.0.0.1", "26: 224.0.0.1 is not one router's address"),
        ("= 900", "= 200", "26: the anchor 203.0.113.2 is nearer than 203.0.113.1"),
        ("= 900", "= 1000001", "26: an anchor's length_us must be from 0 to 1000000"),
        ("anchors = [", &format!("anchors = [{nine}"), "24: a prefix has at most 8 anchors"),
        ("203.0.113.3", "192.0.2.1", "28: 192.0.2.1 is a member's own address"),
        ("2027-01-05", "05/01/2027", "29: a date is written as year-month-day"),
        ("\"2027-01-05\"", "20270105", "29: a date is written as year-month-day"),
    ];
    for (right, wrong, message) in cases {
        let error = parse_venue(Path::new("v"), &(venue() + &SITE.replace(right, wrong))).unwrap_err();
        assert!(error.to_string().starts_with(&format!("v:{message}")), "{error}");
    }
}

#[test]
fn a_date_reads_the_same_with_or_without_quotes() {
    let parse = |site: &str| parse_venue(Path::new("v"), &(venue() + site)).unwrap();
    assert_eq!(parse(SITE).site(NodeId(2)).unwrap().checked, "2027-01-05".parse().ok());
    assert_eq!(parse(&SITE.replace("\"2027-01-05\"", "2027-01-05")), parse(SITE));
}

#[test]
fn only_a_landmark_that_an_older_release_could_have_written_may_lie_in_a_members_subnet() {
    let old = venue().replace("landmarks = [\"192.0.2.200\"]", "pinned = true\nlandmarks = [\"192.0.2.9\"]");
    let signers = format!("[signers]\nthreshold = 1\nkeys = ['{}']\n", key(9));
    let parse = |text: &str| parse_venue(Path::new("v"), text).map(drop).map_err(|error| error.line);
    assert_eq!([parse(&old), parse(&format!("{old}{signers}"))], [Ok(()), Ok(())]);
    assert_eq!(parse(&format!("{old}{signers}signed_founding = true")), Err(Some(20)));
    assert_eq!(
        parse(&old.replace("landmarks = [\"192.0.2.9\"]", "anchors = [{ address = '192.0.2.9' }]")),
        Err(Some(20))
    );
}

fn vouch(path: &Path, prefix: &str, last_link_us: u64) -> Result<(), FileError> {
    let (edit, prefix) = (VenueEdit::open(path)?, prefix.parse().unwrap());
    let site = Site {
        subnet: Some(prefix),
        last_link: Some(Duration::from_micros(last_link_us)),
        ..Site::default()
    };
    let note = site.added_to(edit.note(prefix).cloned().unwrap_or(PrefixNote::on(prefix)));
    edit.list(&note)
}

#[test]
fn vouching_again_changes_only_the_length() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("venue.toml");
    fs::write(&path, venue()).unwrap();
    let vouch = |prefix: &str, us| vouch(&path, prefix, us);
    vouch("198.51.100.0/24", 900).unwrap();
    vouch("192.0.2.0/25", 100).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("= 900", "= 900 # 180 km")).unwrap();
    vouch("198.51.100.0/24", 0).unwrap();

    let (text, roster) = (fs::read_to_string(&path).unwrap(), read_venue(&path).unwrap());
    let notes = roster.prefixes().iter().map(|note| (note.pinned, note.last_link, note.anchors.len()));
    assert!(notes.eq([(true, Some(Duration::from_micros(100)), 1), (true, Some(Duration::ZERO), 0)]));
    assert!(text.contains("last_link_us = 0 # 180 km"), "{text}");
    assert!(vouch("198.51.100.1/24", 5).unwrap_err().cause.contains("write 198.51.100.0/24"));
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

#[test]
fn a_venue_file_of_the_first_release_keeps_its_fingerprint_but_for_its_retired_ids() {
    let roster = parse_venue(Path::new("v"), include_str!("../fixtures/venue-0.1.0.toml")).unwrap();
    assert_eq!(fingerprint(&roster.clone().with_retired_ids(Vec::new())), "96ea5257f65b99ec");
    assert_ne!(fingerprint(&roster), "96ea5257f65b99ec");
    assert_eq!(roster.rules().max_last_link, Duration::from_micros(3500));
}

#[test]
fn a_venue_file_saved_on_windows_reads_the_same() {
    let saved = format!("\u{feff}{}", venue().replace('\n', "\r\n"));
    assert_eq!(parse_venue(Path::new("v"), &saved).unwrap(), parse_venue(Path::new("v"), &venue()).unwrap());
}

#[test]
fn a_name_is_the_same_however_its_accents_were_saved() {
    let named = |name| parse_venue(Path::new("v"), &venue().replace("test", name)).unwrap();
    assert_eq!(named("Bo\u{308}rse"), named("B\u{f6}rse"));
}

#[test]
fn edits_made_at_once_all_count() {
    let dir = tempfile::tempdir().unwrap();
    let path = &dir.path().join("venue.toml");
    VenueEdit::create(path, "test").unwrap();
    std::thread::scope(|scope| {
        for port in 1..=16 {
            let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, port);
            scope.spawn(move || {
                VenueEdit::open(path)?.add(&port.to_string(), key(port), address, None, Default::default())
            });
        }
    });
    assert_eq!(read_venue(path).unwrap().ids().len(), 16);
}

#[test]
fn a_key_that_ends_before_the_founding_is_noted_so_that_no_roster_brings_it_back() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("venue.toml");
    fs::write(&path, venue()).unwrap();
    let (edit, read) = (|| VenueEdit::open(&path).unwrap(), || read_venue(&path).unwrap());
    let ended = [2, 1].map(|id| (NodeId(id), Some(read().member(NodeId(id)).unwrap().keys[0])));
    edit().remove(NodeId(2)).unwrap();
    // That writes the list in TOML's other form.
    evencast_config::write_venue(&path, &read()).unwrap();
    (0..2).for_each(|_| edit().set_key(NodeId(1), key(4)).unwrap());
    let noted = Vec::from_iter(read().departures().iter().map(|it| (it.id, it.key)));
    assert!(ended.iter().all(|it| noted.contains(it)), "{noted:?}");
    assert!(noted.iter().all(|it| it.1 != Some(key(4))));
}

#[test]
fn edits_keep_comments_and_never_use_an_id_again() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("venue.toml");
    fs::write(&path, venue()).unwrap();
    let edit = || VenueEdit::open(&path).unwrap();
    let address = "203.0.113.1:7400".parse().unwrap();

    let leaving = edit().find("sin").unwrap().id;
    edit().remove(leaving).unwrap();
    assert_eq!(edit().add("nyc", key(3), address, None, Default::default()).unwrap(), NodeId(3));
    edit().set_key(NodeId(1), key(4)).unwrap();
    edit().reseed().unwrap();
    let (text, roster) = (fs::read_to_string(&path).unwrap(), read_venue(&path).unwrap());
    assert!(text.contains("# The founder.") && text.contains("] # since the start"), "{text}");
    assert_eq!(roster.ids(), [NodeId(1), NodeId(3)]);
    assert_eq!(roster.retired_ids(), [leaving]);
    assert_eq!(edit().find("1").unwrap().keys, [key(4)]);
    assert_ne!(roster.seed(), &[0xab; 32]);

    assert!(
        edit()
            .add("twin", key(5), address, None, Default::default())
            .unwrap_err()
            .cause
            .contains("same address")
    );
    assert!(VenueEdit::create(&path, "again").is_err());
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

#[test]
fn a_configs_paths_start_from_its_own_directory() {
    let config = NodeConfig::parse(Path::new("/etc/evencast/node.toml"), CONFIG).unwrap();
    let mut expected = NodeConfig::new("/etc/evencast/node.key", "/srv/venue.toml", "/etc/evencast/data");
    expected.api.listen.push("unix:/etc/evencast/api.sock".parse().unwrap());
    expected.log.retention_mib = 64;
    assert_eq!(config, expected);

    let dir = tempfile::tempdir().unwrap();
    config.write(&dir.path().join("node.toml")).unwrap();
    assert_eq!(NodeConfig::read(&dir.path().join("node.toml")).unwrap(), config);
}

#[test]
fn each_fault_in_a_config_names_its_line() {
    let cases = [
        ("127.0.0.1:7411", "0.0.0.0:7411", "6: 0.0.0.0:7411 is not on loopback"),
        ("127.0.0.1:7411", "7411", "6: \"7411\" is neither"),
        ("= 64", "= 0", "8: retention_mib must be from 1 to 32768"),
        ("= 64", "= \"64 MiB\"", "8: invalid type"),
        ("= 64", "=\u{a0}64", "8: this line has a no-break space"),
        ("[log]", "[logs]", "7: unknown field `logs`"),
    ];
    for (right, wrong, message) in cases {
        let error =
            NodeConfig::parse(Path::new("n.toml"), &CONFIG.replace(right, wrong)).unwrap_err().to_string();
        assert!(error.starts_with(&format!("n.toml:{message}")), "{error}");
    }
}

#[test]
fn a_key_file_is_private_and_never_overwritten_or_quoted() {
    let dir = tempfile::tempdir().unwrap();
    let (path, secret) = (dir.path().join("node.key"), generate_key());
    write_key(&path, &secret).unwrap();
    assert!(write_key(&path, &generate_key()).is_err());
    assert_eq!(read_key(&path).unwrap().public(), secret.public());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let digits = hex::encode(secret.as_bytes());
    fs::write(&path, &digits).unwrap();
    assert!(!read_key(&path).err().unwrap().to_string().contains(&digits));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(read_key(&path).err().unwrap().cause.contains("chmod 600"));
}

#[test]
fn a_credential_must_be_long_enough() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let api = ApiConfig { credential_file: Some(file.path().into()), ..ApiConfig::default() };
    fs::write(file.path(), "0123456789abcdef\r\n").unwrap();
    assert_eq!(api.credential().unwrap().unwrap(), "0123456789abcdef");
    fs::write(file.path(), "short\n").unwrap();
    assert!(api.credential().is_err());
}

#[test]
fn no_first_part_of_a_venue_file_passes_for_the_whole() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("venue.toml");
    fs::write(&path, venue()).unwrap();
    vouch(&path, "198.51.100.0/24", 2400).unwrap();
    VenueEdit::open(&path).unwrap().reseed().unwrap();
    let whole = fs::read_to_string(&path).unwrap();
    assert!((0..whole.trim_end().len()).all(|length| parse_venue(&path, &whole[..length]).is_err()));
    let resaved = format!("\u{feff}{}", whole.replace('\n', "\r\n"));
    assert!(parse_venue(&path, &resaved).unwrap() == read_venue(&path).unwrap());
}

#[test]
fn a_data_dir_that_is_empty_or_needs_a_shell_is_refused_unless_a_node_has_run_there() {
    for typed in ["", "~/data", "~ams/data"] {
        let dir = tempfile::tempdir().unwrap();
        let text = format!("version = 1\nkey_file = 'k'\nvenue_file = 'v'\ndata_dir = '{typed}'\n");
        let parse = || NodeConfig::parse(&dir.path().join("node.toml"), &text);
        assert_eq!(parse().unwrap_err().line, Some(4));
        fs::create_dir_all(dir.path().join(typed).join("log")).unwrap();
        assert_eq!(parse().unwrap().data_dir, dir.path().join(typed));
    }
}
