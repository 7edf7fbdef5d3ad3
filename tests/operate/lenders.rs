//! Naming the venue's lenders, and trusting them.

use evencast_config::{read_posts, read_venue};

use crate::venue::Venue;

fn lenders(venue: &Venue) -> Vec<u16> {
    read_venue(&venue.path("venue.toml")).unwrap().lenders().iter().map(|id| id.0).collect()
}

#[test]
fn a_signed_roster_names_the_lenders_and_one_that_leaves_lends_no_more() {
    let venue = Venue::new(&["a", "b", "c", "d"]);
    venue.ok("venue found");
    assert!(venue.fails("posts borrow --from-venue --config a.toml").contains("names no lenders"));
    assert!(venue.fails("venue lenders a b").contains("at least 3"));
    assert!(venue.fails("venue lenders a b b").contains("each named once"));
    venue.ok("venue lenders d c b a");
    assert!(venue.ok("venue list").contains(r#"lenders: "a", "b", "c", "d""#));
    assert!(venue.ok("posts borrow --from-venue --config a.toml").contains("any 3 of the venue's 4"));
    assert!(read_posts(&venue.path("posts.toml")).unwrap().trusts_venue);
    venue.ok("posts borrow --config a.toml");
    assert!(!read_posts(&venue.path("posts.toml")).unwrap().trusts_venue);

    venue.ok("venue remove c");
    assert_eq!(lenders(&venue), [1, 2, 4]);
    venue.ok("venue export --editable next.toml");
    assert!(venue.fails("venue propose from next.toml").contains("would change nothing"));
    venue.ok("venue lenders");
    assert_eq!(lenders(&venue), [0; 0]);
}

#[test]
fn a_foundings_signature_covers_its_lenders() {
    let venue = Venue::new(&["a", "b", "c", "d"]);
    venue.ok("venue lenders a b c");
    venue.ok("venue found");
    assert_eq!(lenders(&venue), [1, 2, 3]);
    venue.shell("sed -i 's/^lenders = .*/lenders = [1, 2, 4]/' venue.toml");
    assert!(venue.fails("venue list").contains("may have been edited"));
}
