//! What a node makes of a venue file, given what its data directory remembers.

use std::fs;
use std::path::{Path, PathBuf};

use evencast_config::*;
use evencast_proto::crypto::SecretKey;
use evencast_roster::{Chain, Founding, Signers, Terms};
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
        let (venue, _) =
            read_venue_at_start(&Permit::new(&path, data_dir)).map_err(|error| error.to_string())?;
        match &venue.chain {
            Some(chain) => keep_chain(data_dir, chain).unwrap(),
            None => keep_founding(data_dir, &venue.roster).unwrap(),
        }
        Permit::new(&path, data_dir).remember_trial_signer().unwrap();
        Ok(venue)
    }

    fn permit(&self, text: &str) {
        let config = NodeConfig::new(self.path("key"), self.path("venue.toml"), self.0.path().to_owned());
        fs::write(&config.venue_file, text).unwrap();
        permit_node(&config, &read_venue_file(&config.venue_file).unwrap()).unwrap();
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
fn a_venue_that_has_run_takes_no_change_that_nobody_signed_however_its_file_is_laid_out() {
    let node = Node::new();
    let (heading, first, second) = (node.heading(), member(1, "a", 1), member(2, "b", 2));
    let sites = ["192.0.2.0/25", "198.51.100.0/25"].map(|it| format!("[[prefix]]\nprefix = '{it}'\n"));
    let ran = format!("{heading}{first}{second}{}{}{ENDING}", sites[0], sites[1]);
    node.start(&ran).unwrap();
    for changed in [
        ran.replace(&second, ""),
        format!("retired_ids = [2]\n{}", ran.replace(&second, "")),
        format!("retired_ids = [7]\n{ran}"),
        ran.replace(&second, &member(2, "b", 9)),
        ran.replace(&second, &member(2, "other", 2)),
        ran.replace(&second, &(second.clone() + &member(3, "c", 3))),
        ran.replace("2.2:7400", "2.9:7400"),
        ran.replace(&sites[1], ""),
        ran.replace("pinned_only = false", "pinned_only = true"),
    ] {
        node.refuses(&changed, "only a signed roster can change");
    }
    node.start(&format!("{heading}{}{second}# A comment\n{first}{}{ENDING}", sites[1], sites[0])).unwrap();
}

fn founded(text: &str, founding: Founding) -> String {
    founded_by(9, text, founding)
}

fn founded_by(key: u8, text: &str, founding: Founding) -> String {
    let (node, signer) = (Node::new(), SecretKey::from_bytes([key; 32]));
    let signers = Signers { threshold: 1, keys: vec![signer.public().into()] };
    let mut chain = Chain::found(Terms::new(&node.start(text).unwrap().roster, signers, founding));
    let mut amendment = chain.propose(Vec::new()).unwrap();
    amendment.sign(&signer);
    chain.enact(&amendment).unwrap();
    write_chain(&node.path("founded.toml"), &chain).unwrap();
    fs::read_to_string(node.path("founded.toml")).unwrap()
}

#[test]
fn a_venue_that_has_run_names_signers_only_with_the_members_that_ran() {
    let node = Node::new();
    let ran =
        format!("retired_ids = [3]\n{}{}{}{ENDING}", node.heading(), member(1, "a", 1), member(2, "b", 2));
    node.start(&ran).unwrap();
    for other in [ran.replace(&member(2, "b", 2), &member(2, "b", 8)), ran.replace("[3]", "[]")] {
        node.refuses(&founded(&other, Founding::Signed), "differs from the venue that this node has run");
    }
    let slower = ran.replace("max_delay_ms = 175", "max_delay_ms = 200");
    node.refuses(&founded(&slower, Founding::Unsigned), "a site, a rule, a clerk or the seed differs");
    node.permit(&founded(&slower, Founding::Signed));
    assert_eq!(node.start(&founded(&slower, Founding::Signed)).unwrap().roster.number(), 1);
    assert_eq!(node.start(&ran).unwrap().roster.number(), 1);
}

#[test]
fn whoever_writes_the_file_of_a_venue_with_no_signers_cannot_make_itself_the_signer() {
    let node = Node::new();
    let ran = format!("{}{}{}{ENDING}", node.heading(), member(1, "a", 1), member(2, "b", 2));
    node.start(&ran).unwrap();
    let theirs = [Founding::Signed, Founding::Unsigned].map(|it| founded_by(8, &ran, it));
    let (ours, named) = (founded(&ran, Founding::Signed), theirs[1].split("[[amendment]]").next().unwrap());
    let named = format!("{named}{ENDING}");
    write_key(&trial_key_file(&node.path("venue.toml")), &SecretKey::from_bytes([8; 32])).unwrap();
    for permitted in [&ran, &ours] {
        node.permit(permitted);
        node.start(&ran).unwrap();
        for thiefs in [&theirs[0], &theirs[1], &named] {
            node.refuses(thiefs, "run `evencast venue permit`");
        }
    }
    assert_eq!(node.start(&ours).unwrap().roster.number(), 1);
}

#[test]
fn a_trial_takes_only_the_signer_whose_key_lay_beside_its_file_when_it_first_ran() {
    let node = Node::new();
    let ran = format!("{}{}{}{ENDING}", node.heading(), member(1, "a", 1), member(2, "b", 2));
    write_key(&trial_key_file(&node.path("venue.toml")), &SecretKey::from_bytes([9; 32])).unwrap();
    node.start(&ran).unwrap();
    node.refuses(&founded_by(8, &ran, Founding::Signed), "run `evencast venue permit`");
    assert_eq!(node.start(&founded_by(9, &ran, Founding::Signed)).unwrap().roster.number(), 1);
}

#[test]
fn a_permit_allows_the_first_block_of_its_own_venue_until_it_is_spent() {
    let (node, other) = (Node::new(), Node::new());
    let text = |node: &Node| format!("{}{}{}{ENDING}", node.heading(), member(1, "a", 1), member(2, "b", 2));
    let (ours, theirs) = (founded(&text(&node), Founding::Signed), text(&other));
    let (roster, permit) =
        (node.start(&ours).unwrap().roster, Permit::new(&node.path("venue.toml"), node.0.path()));
    node.permit(&theirs);
    permit_trial(permit.venue_file(), "another").unwrap();
    assert!(!permit.allows_first_block(&roster));
    let grants: [&dyn Fn(); 2] =
        [&|| node.permit(&ours), &|| permit_trial(permit.venue_file(), "test").unwrap()];
    for grant in grants {
        grant();
        assert!(permit.allows_first_block(&roster));
        permit.spend().unwrap();
        assert!(!permit.allows_first_block(&roster));
    }
}

#[test]
fn a_node_that_has_lost_its_rosters_starts_from_an_older_signed_file() {
    let node = Node::new();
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
        match read_venue_at_start(&Permit::new(&node.path("venue.toml"), node.0.path())) {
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
