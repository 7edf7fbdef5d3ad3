//! What a node makes of a venue file, given what its data directory remembers.

use std::fs;
use std::path::{Path, PathBuf};

use evencast_config::*;
use evencast_proto::crypto::SecretKey;
use evencast_types::NodeId;
use tempfile::TempDir;

const RELEASE_2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/release-0.2.0");
const ENDING: &str = "# end of venue file\n";

fn member(id: u8, name: &str, key: u8) -> String {
    let key = SecretKey::from_bytes([key; 32]).public();
    format!("[[member]]\nid = {id}\nname = '{name}'\nkeys = ['{key}']\naddress = '192.0.2.{id}:7400'\n")
}

fn of_release_2(file: &str) -> String {
    fs::read_to_string(Path::new(RELEASE_2).join(file)).unwrap()
}

struct Node(TempDir);

impl Node {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn path(&self, file: &str) -> PathBuf {
        self.0.path().join(file)
    }

    /// All that `venue new` writes above its last line.
    fn heading(&self) -> String {
        VenueEdit::create(&self.path("new.toml"), "test").unwrap();
        fs::read_to_string(self.path("new.toml")).unwrap().replace(ENDING, "")
    }

    fn start(&self, text: &str) -> Result<Venue, String> {
        let (path, data_dir) = (self.path("venue.toml"), self.0.path());
        fs::write(&path, text).unwrap();
        let (venue, _) = read_venue_at_start(&path, data_dir).map_err(|error| error.to_string())?;
        match &venue.chain {
            Some(chain) => keep_chain(data_dir, chain).unwrap(),
            None => {
                Seats::read(data_dir, &venue.roster).unwrap().with(&venue.roster).write(data_dir).unwrap()
            }
        }
        Ok(venue)
    }

    #[track_caller]
    fn refuses(&self, text: &str, cause: &str) {
        let error = self.start(text).map(|venue| venue.roster).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn no_first_part_of_a_file_shrinks_the_venue_wherever_its_comments_stand() {
    let heading = Node::new().heading();
    let (first, others) = (member(1, "a", 1), member(2, "b", 2) + &member(3, "c", 3));
    let (_, bare) = heading.split_once('\n').unwrap();
    for whole in [format!("{heading}{first}{ENDING}{others}"), format!("{bare}{first}{others}")] {
        let node = Node::new();
        assert_eq!(node.start(&whole).unwrap().roster.ids().len(), 3);
        assert!((0..whole.trim_end().len()).all(|length| node.start(&whole[..length]).is_err()));
    }
}

#[test]
fn a_member_leaves_only_through_retired_ids_and_stays_there() {
    let node = Node::new();
    let rest = node.heading() + &member(1, "a", 1);
    node.start(&format!("{rest}{}{ENDING}", member(2, "b", 2))).unwrap();
    node.refuses(&format!("{rest}{ENDING}"), "member 2 is gone");
    assert_eq!(node.start(&format!("retired_ids = [2]\n{rest}{ENDING}")).unwrap().roster.ids(), [NodeId(1)]);
    node.refuses(&format!("{rest}{ENDING}"), "member 2 is gone");
}

#[test]
fn an_older_file_does_not_bring_a_removed_member_back() {
    for has_seen_it in [true, false] {
        let node = Node::new();
        let rest = node.heading() + &member(1, "a", 1);
        let old = format!("{rest}{}{ENDING}", member(2, "b", 2));
        if has_seen_it {
            node.start(&old).unwrap();
        }
        node.start(&format!("retired_ids = [2]\n{rest}{ENDING}")).unwrap();
        node.refuses(&old, "member 2 has left");
    }
}

#[test]
fn an_id_never_goes_to_another_firm() {
    let node = Node::new();
    let rest = node.heading() + &member(1, "a", 1);
    let with = |name, key| format!("{rest}{}{ENDING}", member(2, name, key));
    node.start(&with("b", 2)).unwrap();
    node.refuses(&with("other", 9), "the id 2 names the orders of \"b\"");
    node.start(&with("renamed", 2)).unwrap();
    node.start(&with("renamed", 3)).unwrap();
    node.start(&format!("retired_ids = [2]\n{rest}{ENDING}")).unwrap();
    node.refuses(&with("other", 9), "the id 2 names the orders of \"renamed\"");
}

#[test]
fn an_older_file_does_not_bring_a_revoked_key_back() {
    let node = Node::new();
    let heading = node.heading();
    let with = |key| format!("{heading}{}{ENDING}", member(1, "a", key));
    [1, 2, 3].into_iter().for_each(|key| drop(node.start(&with(key)).unwrap()));
    node.refuses(&with(1), "a key never comes back");
}

#[test]
fn an_older_file_does_not_bring_back_a_key_that_was_rotated_away_before_the_node_first_ran() {
    let node = Node::new();
    let (heading, old) = (node.heading(), SecretKey::from_bytes([1; 32]).public());
    node.start(&format!("{heading}{}former_keys = ['{old}']\n{ENDING}", member(1, "a", 2))).unwrap();
    node.refuses(&format!("{heading}{}{ENDING}", member(1, "a", 1)), "a key never comes back");
}

#[test]
fn a_node_that_missed_a_new_name_and_a_revocation_is_told_how_to_go_on() {
    let node = Node::new();
    let heading = node.heading();
    let with = |name, key| format!("{heading}{}{ENDING}", member(1, name, key));
    node.start(&with("a", 1)).unwrap();
    node.refuses(&with("renamed", 2), "delete the file `members`");
    fs::remove_file(node.path("members")).unwrap();
    node.start(&with("renamed", 2)).unwrap();
}

#[test]
fn the_ids_that_the_second_release_kept_still_guard_a_venue_with_no_signers() {
    let (node, whole) = (Node::new(), of_release_2("unsigned.toml"));
    fs::write(node.path("members"), of_release_2("ams/members")).unwrap();
    node.refuses(&format!("{}{ENDING}", &whole[..whole.find("[[member]]").unwrap()]), "member 1 is gone");
    node.start(&whole).unwrap();
}

#[test]
fn a_node_that_has_lost_its_rosters_starts_from_an_older_signed_file() {
    let node = Node::new();
    fs::write(node.path("members"), r#"["release-two",[1,2,3,6]]"#).unwrap();
    for file in ["founding.toml", "venue.toml", "founding.toml"] {
        node.start(&of_release_2(file)).unwrap();
        fs::remove_file(node.path("rosters.toml")).unwrap();
    }
}

#[test]
fn kept_rosters_of_another_venue_or_founding_stop_a_start() {
    let (node, founding) = (Node::new(), of_release_2("founding.toml"));
    node.start(&of_release_2("venue.toml")).unwrap();
    node.refuses(&founding.replace("release-two", "live"), "it is of the venue \"release-two\"");
    node.refuses(&founding.replace("max_delay_ms = 175", "max_delay_ms = 170"), "another founding roster");
    assert_eq!(node.start(&of_release_2("unsigned.toml")).unwrap().roster.number(), 3);
}

#[test]
fn no_flipped_bit_in_the_kept_rosters_changes_the_venue() {
    let (node, founding) = (Node::new(), of_release_2("founding.toml"));
    let fingerprint = node.start(&founding).unwrap().fingerprint();
    let kept = fs::read(node.path("rosters.toml")).unwrap();
    for place in 0..kept.len() {
        let mut flipped = kept.clone();
        flipped[place] ^= 1;
        fs::write(node.path("rosters.toml"), flipped).unwrap();
        match read_venue_at_start(&node.path("venue.toml"), node.0.path()) {
            Ok((venue, _)) => assert_eq!(venue.fingerprint(), fingerprint),
            Err(error) => assert_eq!(error.path, node.path("rosters.toml")),
        }
    }
}

#[test]
fn a_new_disk_refuses_a_file_of_one_member_that_does_not_show_that_it_is_whole() {
    let whole = include_str!("../fixtures/venue-0.1.0.toml");
    let first_part = &whole[..whole.rfind("[[member]]").unwrap()];
    assert_eq!(Node::new().start(whole).unwrap().roster.ids().len(), 2);
    Node::new().refuses(first_part, "nothing shows that it was not cut short");
    Node::new().start(&format!("{first_part}{ENDING}").replace('\n', "\r\n")).unwrap();

    let of_release_1 = Node::new();
    fs::create_dir(of_release_1.path("log")).unwrap();
    of_release_1.start(first_part).unwrap();
}

#[test]
#[should_panic(expected = "open bug 4.8")]
fn in_a_new_venue_whoever_edits_the_file_cannot_replace_a_members_key() {
    let node = Node::new();
    let rest = node.heading() + &member(1, "a", 1);
    node.start(&format!("{rest}{}{ENDING}", member(2, "b", 2))).unwrap();
    assert!(node.start(&format!("{rest}{}{ENDING}", member(2, "b", 9))).is_err(), "open bug 4.8");
}

#[test]
fn a_revoked_key_does_not_come_back_under_another_id_and_no_edit_writes_such_a_file() {
    let node = Node::new();
    let rest = node.heading() + &member(1, "a", 1);
    node.start(&format!("{rest}{}{ENDING}", member(2, "b", 2))).unwrap();
    let revoked = format!("{rest}{}", member(2, "b", 9));
    node.start(&format!("{revoked}{ENDING}")).unwrap();
    node.refuses(&format!("{revoked}{}{ENDING}", member(3, "c", 2)), "ended key");

    let edit = VenueEdit::open(&node.path("venue.toml")).unwrap().for_node(Some(node.0.path()));
    assert!(edit.reseed().unwrap_err().cause.starts_with("left unchanged"));
    let edit = VenueEdit::open(&node.path("venue.toml")).unwrap().for_node(Some(node.0.path()));
    edit.remove(NodeId(3)).unwrap();
}

#[test]
fn no_edit_leaves_a_draft_for_a_node_that_has_run() {
    let node = Node::new();
    node.start(&format!("{}{}{ENDING}", node.heading(), member(1, "a", 1))).unwrap();
    fs::create_dir(node.path("log")).unwrap();
    let signers =
        evencast_roster::Signers { threshold: 1, keys: vec![SecretKey::from_bytes([9; 32]).public().into()] };
    let edit = VenueEdit::open(&node.path("venue.toml")).unwrap().for_node(Some(node.0.path()));
    assert!(edit.set_signers(&signers, None).unwrap_err().cause.contains("takes no draft"));
}

#[test]
fn a_revoked_key_comes_back_neither_by_an_edit_nor_at_a_node_that_came_later() {
    let (keeper, key) = (Node::new(), |number| SecretKey::from_bytes([number; 32]).public());
    let (path, old) =
        (keeper.path("venue.toml"), format!("{}{}{ENDING}", keeper.heading(), member(1, "a", 1)));
    fs::write(&path, &old).unwrap();
    let edit = || VenueEdit::open(&path).unwrap();
    edit().set_keys(NodeId(1), &[key(2)], None).unwrap();
    let (node, right) = (Node::new(), fs::read_to_string(&path).unwrap());
    node.start(&right).unwrap();
    node.refuses(&old, "a key never comes back");
    node.start(&right).unwrap();

    let address = "192.0.2.2:7400".parse().unwrap();
    for outcome in [
        edit().set_keys(NodeId(1), &[key(1)], None),
        edit().set_keys(NodeId(1), &[key(2), key(1)], None),
        edit().add("b", key(1), address, None, Site::default()).map(drop),
    ] {
        assert!(outcome.unwrap_err().to_string().contains("a key never comes back"));
    }
}
