//! Adding a whole fleet from one file.

use std::fs;

use evencast_config::{read_posts, read_venue};

use crate::venue::Venue;

/// The post's entry, as its host wrote it and with its provider's answers.
fn entry(venue: &Venue, post: usize) -> String {
    fs::create_dir(venue.path(post.to_string())).unwrap();
    venue.ok(&format!("post init 240.1.{post}.9:7400 --owner a --config {post}/post.toml"));
    let written = fs::read_to_string(venue.path(format!("{post}/post.entry"))).unwrap();
    written
        .replace("# subnet = \"ADDRESS/LENGTH\"", &format!("subnet = \"240.1.{post}.0/24\""))
        .replace("# gateway = \"ADDRESS\"", &format!("gateway = \"240.1.{post}.1\""))
        .replace("# last_link_us = 0", &format!("last_link_us = {}", 100 + post))
}

#[test]
fn sixty_posts_take_one_file_and_one_roster_and_the_file_can_grow() {
    let venue = Venue::new(&["a", "b"]);
    venue.ok("venue found");
    let mut fleet = String::new();
    for (number, posts) in [(2, 0..60), (3, 60..62)] {
        fleet.extend(posts.clone().map(|post| entry(&venue, post)));
        fs::write(venue.path("fleet.toml"), &fleet).unwrap();
        venue.ok("venue propose posts fleet.toml --no-probes");
        venue.ok("venue sign --provider-asked --key venue.toml.key");
        venue.ok("venue submit");
        assert!(
            venue
                .ok("posts import fleet.toml --config a.toml")
                .contains(&format!("added {} posts", posts.len()))
        );

        let (roster, plan) =
            (read_venue(&venue.path("venue.toml")).unwrap(), read_posts(&venue.path("posts.toml")).unwrap());
        let links = plan.posts.iter().map(|it| roster.site_at(*it.address.ip()).unwrap().last_link.unwrap());
        assert!(links.map(|it| it.as_micros() as usize).eq(100..100 + posts.end));
        assert_eq!(roster.number(), number);
        // An old entry cannot undo what the signers have said.
        fleet = fleet.replace("last_link_us = 100", "last_link_us = 900");
    }
    assert!(venue.fails("venue propose posts fleet.toml --no-probes").contains("would change nothing"));
}

#[test]
fn a_revoked_post_stays_out_when_the_file_has_grown() {
    let venue = Venue::new(&["a"]);
    let (old, new) = (entry(&venue, 0), entry(&venue, 1));
    fs::write(venue.path("fleet.toml"), &old).unwrap();
    venue.ok("posts import fleet.toml --config a.toml");
    let posts = || read_posts(&venue.path("posts.toml")).unwrap().posts;
    let revoked = posts().remove(0);
    venue.ok(&format!("posts revoke {} --config a.toml", revoked.name));
    fs::write(venue.path("fleet.toml"), old + &new).unwrap();
    let said = venue.ok("posts import fleet.toml --config a.toml");
    assert!(posts().len() == 1 && posts()[0].key != revoked.key && said.contains("1 revoked post"), "{said}");
}

#[test]
fn a_mistake_in_a_fleet_file_is_named_by_its_line_and_adds_nothing() {
    let venue = Venue::new(&["a"]);
    let [first, second] = [0, 1].map(|post| entry(&venue, post));
    let line = first.lines().count() + 1;
    for (next, cause) in [
        (first.clone(), "the same name, key or address"),
        (second.replace("key = \"", "key = \"0"), "key must be"),
        (
            second.replace("240.1.1.9", "240.1.0.8").replace("240.1.1.", "240.1.0."),
            "other facts for 240.1.0.0/24",
        ),
    ] {
        fs::write(venue.path("fleet.toml"), first.clone() + &next).unwrap();
        let said = venue.fails("posts import fleet.toml --config a.toml");
        assert!(said.contains(&format!("fleet.toml:{line}: ")) && said.contains(cause), "{said}");
        assert!(!venue.path("posts.toml").exists());
    }
}
