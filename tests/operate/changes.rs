//! Changing a venue while it runs.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use evencast_client::{
    Event, NodeId, PublishError, Published, Publisher, Start, Submission, Subscriber, Target,
};

use crate::venue::{Venue, wait_until};

const NAMES: [&str; 4] = ["ams", "fra", "nyc", "sin"];

#[test]
fn members_join_and_leave_without_a_restart() {
    let mut venue = Venue::started(&NAMES[..3]);
    venue.publish("ams", "before");

    venue.add("sin");
    venue.start("sin");
    venue.wait_until_healthy("sin");
    venue.publish("sin", "joined");
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &["before", "joined"]));

    venue.ok("venue remove fra");
    NAMES.iter().for_each(|name| wait_until(|| venue.status(name)["members"] == 3));
    assert!(venue.fails("publish --api unix:fra.sock --timeout 5 removed").contains("refused"));
    venue.wait_until_healthy("nyc");
    venue.publish("nyc", "after");
    venue.wait_for_orders("sin", &["before", "joined", "after"]);
    venue.wait_for_orders("fra", &["before", "joined"]);
}

#[test]
fn a_bad_venue_file_leaves_the_old_roster_in_use() {
    let venue = Venue::started(&NAMES[..3]);
    let good = fs::read_to_string(venue.path("venue.toml")).unwrap();
    fs::write(venue.path("venue.toml"), good.replace("7002", "seven")).unwrap();
    venue.signal("ams", "HUP");
    wait_until(|| {
        venue.status("ams")["roster_error"].as_str().is_some_and(|error| error.contains("venue.toml:"))
    });
    venue.publish("ams", "still");
    venue.wait_for_orders("fra", &["still"]);

    fs::write(venue.path("venue.toml"), good).unwrap();
    wait_until(|| venue.status("ams")["roster_error"].is_null());
}

#[test]
fn a_key_rotates_through_the_roster() {
    let mut venue = Venue::started(&NAMES[..3]);
    venue.publish("ams", "old-key");

    let old = venue.ok("pubkey ams.key");
    venue.ok("venue found");
    venue.rekey("ams", "", "rekey");
    venue.ok("venue rekey --config ams.toml --finish");
    venue.stop("ams", "TERM");
    venue.start("ams");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "both-keys");

    venue.enact_alone("requests ams-rekey-finish.request");
    let listed = venue.ok("venue list");
    let (present, ended) = listed.split_once("ENDED KEY").unwrap();
    assert!(!present.contains(&old) && ended.contains(&old), "{listed}");
    // It has never seen the old key, and must still get what that key signed.
    venue.add("sin");
    venue.start("sin");
    venue.wait_until_healthy("sin");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "new-key");
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &["old-key", "both-keys", "new-key"]));
}

#[test]
fn a_revoked_key_is_shut_out() {
    let mut venue = Venue::started(&NAMES[..3]);
    venue.publish("ams", "before");
    venue.ok(&format!("venue revoke ams {}", venue.ok("keygen new.key")));
    wait_until(|| venue.status("ams")["health"]["refusal"] == "barred");

    venue.stop("ams", "TERM");
    assert!(venue.fails("validate --config ams.toml").contains("does not list"));
    fs::rename(venue.path("new.key"), venue.path("ams.key")).unwrap();
    venue.start("ams");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "after");
    venue.wait_for_orders("nyc", &["before", "after"]);
}

#[test]
fn a_full_disk_gives_refusals_until_there_is_space() {
    let mut venue = Venue::new(&NAMES);
    venue.shell("mkdir ams && mount -t tmpfs -o size=1m disk ams");
    NAMES.iter().for_each(|name| venue.start(name));
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    venue.publish("ams", "before");

    // One of these overflows whatever is left of the log's last page.
    let [own, other] = ["a", "b"].map(|letter| letter.repeat(4000));
    venue.shell("! cat /dev/zero > ams/ballast 2> /dev/null");
    let waiting = venue.run(&format!("publish --api unix:ams.sock --wait accepted --timeout 2 {own}"));
    assert_eq!(waiting.status.code(), Some(3), "it is neither on disk nor refused");
    wait_until(|| venue.status("ams")["health"]["refusal"] == "disk");
    assert!(venue.fails("publish --api unix:ams.sock refused").contains("disk is full"));
    venue.publish("fra", &other);
    venue.wait_for_orders("nyc", &["before", &other]);

    venue.shell("rm ams/ballast");
    venue.wait_until_healthy("ams");
    venue.publish("ams", "after");
    NAMES.iter().for_each(|name| venue.wait_for_orders(name, &["before", &own, &other, "after"]));
}

/// Each publisher's orders, in sequence.
type Streams = Arc<Mutex<BTreeMap<NodeId, Vec<Published>>>>;

/// Publishes 100 orders a second until told to stop, and records those that are confirmed.
async fn trade(target: Target, node: NodeId, stop: Arc<AtomicBool>, confirmed: Streams) {
    let publisher = Publisher::connect(target).await.unwrap();
    let (sent, mut pending) = tokio::sync::mpsc::unbounded_channel();
    let submit = async {
        while !stop.load(Ordering::Relaxed) {
            let submission = Submission::new("buy 10 at 99").with_timeout(Duration::from_secs(60));
            drop(sent.send(publisher.submit(submission).await));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        drop(sent);
    };
    let collect = async {
        while let Some(order) = pending.recv().await {
            match order.confirmed().await {
                Ok(published) => confirmed.lock().unwrap().entry(node).or_default().push(published),
                Err(PublishError::Refused(_) | PublishError::NotSent) => {}
                Err(unknown) => panic!("{unknown}"),
            }
        }
    };
    tokio::join!(submit, collect);
}

async fn follow(target: Target, seen: Streams) {
    let mut subscriber = Subscriber::connect(target, Start::Beginning).await.unwrap();
    loop {
        match subscriber.next().await.unwrap() {
            Event::Order(order) => {
                let published =
                    Published { publisher: order.publisher, id: order.id, sequence: order.sequence };
                seen.lock().unwrap().entry(order.publisher).or_default().push(published);
            }
            event @ (Event::Gap { .. } | Event::Abandoned { .. } | Event::Fork { .. }) => panic!("{event:?}"),
            _ => {}
        }
    }
}

fn assert_rolling_restart_loses_nothing(signal: &str) {
    assert_trade_outlasts(Venue::started(&NAMES), |venue, name| {
        venue.stop(name, signal);
        venue.start(name);
    });
}

/// Each node is disturbed in turn, while all four trade.
fn assert_trade_outlasts(mut venue: Venue, disturb: impl Fn(&mut Venue, &str) + Sync) -> Venue {
    let (stop, confirmed) = (Arc::new(AtomicBool::new(false)), Streams::default());
    let seen = NAMES.map(|_| Streams::default());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut traders = Vec::new();
    for ((name, node), seen) in NAMES.iter().zip((1..).map(NodeId)).zip(&seen) {
        traders.push(runtime.spawn(trade(venue.target(name), node, stop.clone(), confirmed.clone())));
        runtime.spawn(follow(venue.target(name), seen.clone()));
    }
    let wait_for_trade_everywhere = || {
        let count = |node| confirmed.lock().unwrap().get(&NodeId(node)).map_or(0, Vec::len);
        let before = [1, 2, 3, 4].map(|node| (node, count(node)));
        wait_until(|| before.iter().all(|&(node, before)| count(node) > before + 20));
    };
    let count = |streams: &Streams| streams.lock().unwrap().values().map(Vec::len).sum::<usize>();

    let operate = || {
        for name in NAMES {
            wait_for_trade_everywhere();
            disturb(&mut venue, name);
            venue.wait_until_recovered(name);
        }
        wait_for_trade_everywhere();
        stop.store(true, Ordering::Relaxed);
        wait_until(|| traders.iter().all(|trader| trader.is_finished()));
        wait_until(|| seen.iter().all(|seen| count(seen) >= count(&confirmed)));
        NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    };
    std::thread::scope(|scope| {
        let operator = scope.spawn(operate);
        runtime.block_on(async {
            while !operator.is_finished() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    });

    traders.into_iter().for_each(|trader| runtime.block_on(trader).unwrap());
    let mut confirmed = confirmed.lock().unwrap().clone();
    confirmed.values_mut().for_each(|orders| orders.sort_by_key(|order| order.sequence));
    for (name, seen) in NAMES.iter().zip(&seen) {
        assert!(
            *seen.lock().unwrap() == confirmed,
            "the subscriber at {name} saw other orders than were confirmed"
        );
    }
    venue
}

/// A venue this small has no helper threads unless it asks for several senders, and only a backlog wakes them.
#[test]
fn helper_threads_lose_and_spoil_nothing_of_the_backlog_after_a_pause() {
    let mut venue = Venue::new(&NAMES);
    for name in NAMES {
        venue.shell(&format!("echo 'threads = 4' >> {name}.toml"));
        venue.start(name);
    }
    NAMES.iter().for_each(|name| venue.wait_until_healthy(name));
    let mut venue = assert_trade_outlasts(venue, |venue, name| {
        venue.signal(name, "STOP");
        std::thread::sleep(Duration::from_millis(700));
        venue.signal(name, "CONT");
        wait_until(|| venue.has_thread(name, "evencast-help"));
    });
    // Repair would hide what a helper had spoilt, but these would not.
    for name in NAMES {
        let counters = &venue.status(name)["totals"]["protocol"];
        for cause in ["malformed", "forged", "bad_signature"] {
            assert_eq!(counters[format!("dropped_{cause}")], 0, "{name}: {cause}");
        }
    }
    NAMES.iter().for_each(|name| venue.stop(name, "TERM"));
}

#[test]
fn a_rolling_restart_loses_nothing() {
    assert_rolling_restart_loses_nothing("TERM");
}

#[test]
fn a_rolling_crash_loses_nothing() {
    assert_rolling_restart_loses_nothing("KILL");
}
