//! Posts, their owners and their borrowers as real daemons. Five owners stand in London, and each has a post in
//! New York and one in Sydney.

use std::cell::Cell;

use evencast_node::status::Status;
use evencast_proto::post::{Lending, PostStatus};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{Up, eventually};

const NODES: &str = "node,city,subnet,access_us,colluder
a,London,a,150,0
b,London,b,150,0
c,London,c,150,0
d,London,d,150,0
e,London,e,150,0
borrower,New York,f,150,0
liar,New York,g,150,1
remote,Sydney,h,150,0
peer,New York,i,150,0
";
const ORDERS: &str = "at_us,publisher,bytes\n0,a,99\n1,a,99\n2,b,99\n3,c,99\n4,d,99\n900000,e,99\n";
const ORDERS_TRADED: usize = 100;

struct Venue {
    up: Up,
    traded: Cell<usize>,
    _files: TempDir,
}

impl Venue {
    /// `events` begin once every node is fair.
    fn start(options: &str, events: &str) -> Self {
        let files = tempfile::tempdir().unwrap();
        let scenario = format!("[[phase]]\nname = \"all\"\nseconds = 200\nevent = [{events}]");
        for (name, text) in [("nodes.csv", NODES), ("orders.csv", ORDERS), ("scenario.toml", &scenario)] {
            std::fs::write(files.path().join(name), text).unwrap();
        }
        let dir = files.path().display();
        let venue = format!("--workload {dir} --scenario {dir}/scenario.toml --listed");
        Self { up: Up::start(&format!("{venue} --posts 2 {options}")), traded: Cell::new(0), _files: files }
    }

    /// Whatever its exit code.
    fn printed(&self, name: &str, arguments: &str) -> String {
        String::from_utf8(self.up.at(name, arguments).output().unwrap().stdout).unwrap()
    }

    fn status(&self, name: &str) -> Status {
        self.up.json(name, "status")
    }

    fn post(&self, name: &str) -> PostStatus {
        self.status("a").fleet.posts.into_iter().find(|post| post.name == name).unwrap()
    }

    fn says(&self, name: &str, arguments: &str, words: &str) {
        eventually(words, || self.printed(name, arguments).contains(words));
    }

    fn is_degraded(&self, name: &str) {
        self.says(name, "status --json", r#""fairness":"degraded""#);
    }

    fn lenders(&self) -> Vec<Lending> {
        self.status("borrower").fleet.lenders.iter().map(|lender| lender.state).collect()
    }

    /// Returns the orders as `reader`'s subscriber got them.
    fn trade(&self, publisher: &str, reader: &str) -> Vec<Value> {
        self.up.publish(publisher, "--rate 100", &"buy\n".repeat(ORDERS_TRADED));
        self.traded.set(self.traded.get() + ORDERS_TRADED);
        self.read(reader)
    }

    /// The latest trade's orders.
    fn read(&self, reader: &str) -> Vec<Value> {
        let mut orders = self.up.orders(reader, self.traded.get());
        orders.split_off(orders.len() - ORDERS_TRADED)
    }

    /// How many of all the orders so far `reader` got only by repair.
    fn repaired(&self, reader: &str) -> usize {
        let mut repaired = 0;
        eventually("its counters show the orders", || {
            let counters = self.status(reader).totals.protocol;
            repaired = counters.orders_repaired as usize;
            (counters.orders_on_time + counters.orders_late + counters.orders_replayed) as usize + repaired
                == self.traded.get()
        });
        repaired
    }
}

/// A busy machine can only make a copy later. The clocks of two hosts that are well kept differ by up to 800 us.
#[track_caller]
fn assert_none_is_early(orders: &[Value]) {
    let ns = |order: &Value, field: &str| order[field].to_string().trim_matches('"').parse::<i64>().unwrap();
    let soonest_ns = orders.iter().map(|order| ns(order, "arrived_ns") - ns(order, "instant_ns")).min();
    assert!(soonest_ns > Some(-1_000_000), "{soonest_ns:?}");
}

#[test]
fn posts_with_poor_clocks_serve_never_early_and_hold_no_batch_for_long() {
    let venue = Venue::start("--clock-error 5", "");
    for owner in ["a", "b", "c"] {
        assert_none_is_early(&venue.trade(owner, "remote"));
        assert_none_is_early(&venue.read("peer"));
        assert!(venue.status(owner).fleet.posts.iter().all(|post| post.peers > 0));
    }
    venue.is_degraded("a");
    // Every order waits for Sydney, so New York could have had it 100 ms sooner.
    eventually("it is fed just in time", || {
        venue.trade("a", "peer");
        venue.post("New York").held_us.is_some_and(|us| us < 30_000)
    });
}

#[test]
fn junk_at_every_post_and_at_a_peer_does_not_keep_a_borrowers_shares_out() {
    let venue = Venue::start("--borrow --attack flood-lending:start=0s", "");
    venue.says("borrower", "posts", "is crowded");
    eventually("the flood is refused", || venue.status("peer").totals.protocol.dropped_over_rate > 0);
    venue.trade("borrower", "peer");
    let repaired = venue.repaired("peer");
    assert!(repaired < ORDERS_TRADED / 2, "{repaired}");
    eventually("the keys were split", || venue.status("borrower").totals.protocol.batches_split > 0);
}

#[test]
fn a_borrower_names_the_lenders_that_withhold_and_loses_no_order() {
    let venue = Venue::start("--borrow --attack slow-replies --traitors 3", "");
    let named = [[Lending::Withholds; 3].as_slice(), &[Lending::Lends; 2]].concat();
    eventually("just the three are named", || {
        venue.trade("borrower", "peer");
        let lenders = venue.lenders();
        let are_three =
            lenders.iter().map(|&it| it == Lending::Withholds).eq([true, true, true, false, false]);
        if crate::IS_QUIET { lenders == named } else { are_three }
    });
    // While orders flow, a busy machine really does make the other two late. That lapses once the orders stop.
    eventually("the other two lend", || venue.lenders() == named);
    assert!(venue.repaired("peer") >= ORDERS_TRADED);
    venue.says("borrower", "posts", "withholds its shares");
    venue.is_degraded("borrower");
}

#[test]
fn a_leg_that_the_cap_makes_late_is_told_to_the_peer_the_owner_and_the_borrowers() {
    let venue = Venue::start("--borrow", r#"{ do = "post", name = "Sydney", fault = "revoke" }"#);
    venue.says("a", "posts", "Late: 1 peer, since their legs are longer than the fleet credits");
    venue.is_degraded("a");
    venue.says("a", "posts plan 2", "remote");
    eventually("the borrower hears of it", || venue.lenders() == [Lending::Late; 5]);
    venue.is_degraded("borrower");
    eventually("the peer is told why", || {
        venue.trade("a", "remote");
        venue.printed("remote", "fairness").contains("no post of the publisher's serves it from nearby")
    });
}

/// Each step is a twenty-fifth of the least that a host can see in its own clock.
#[test]
fn a_post_whose_clock_is_smeared_ahead_waits_by_as_much() {
    let smear = r#"{ do = "post", name = "Sydney", fault = { clock-step-ms = 0.004 }, every_s = 0.02 }"#;
    let venue = Venue::start("--borrow", smear);
    eventually("it waits", || venue.post("Sydney").clock.ahead_us > 2500);
    venue.says("a", "posts", "the clock of their host is loose or has moved");
    venue.is_degraded("a");
    venue.is_degraded("borrower");
    eventually("no other post waits", || venue.post("New York").clock.ahead_us == 0);
    assert_none_is_early(&venue.trade("a", "remote"));
    assert_none_is_early(&venue.trade("borrower", "remote"));
}

#[test]
fn a_queue_in_a_posts_link_is_seen_and_the_owner_serves_the_peers_that_it_reaches_sooner() {
    let venue = Venue::start("--borrow --attack post-seat:form=queue-at-post:lie=200ms:start=0s", "");
    let queued = || venue.status("a").fleet.posts.into_iter().find(|post| post.queue_us > 150_000);
    eventually("the owner has its peers", || queued().is_some_and(|post| post.peers == 0));
    venue.says("a", "posts", "behind a queue of");
    venue.is_degraded("a");
    venue.trade("a", "remote");
}

/// A host cannot tell that its clock has fallen behind. Its owner can.
#[test]
fn an_owner_sees_a_posts_clock_step_back() {
    let venue = Venue::start("", r#"{ do = "post", name = "New York", fault = { clock-step-ms = -15 } }"#);
    eventually("it is seen", || venue.post("New York").clock_moved_us.abs_diff(-15_000) < 1000);
    venue.says("a", "posts", "us behind");
    venue.is_degraded("a");
    assert_none_is_early(&venue.trade("a", "remote"));
}
