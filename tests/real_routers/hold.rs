//! Nothing shows an order before its first timed copy has arrived: no subscriber, no metric, no line on
//! standard error, no file of a peer's, and no answer from a log.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use evencast_client::{Event, Publisher, Start, Subscriber, Target, http};
use evencast_netns::{Namespace, in_isolation};
use evencast_routers::star::{Site, site};
use evencast_types::NodeId;

use crate::pry::Pryer;
use crate::venue::{Venue, eventually};

/// The farthest peer is beyond this, so every order is held for at least as long. A busy machine can
/// only make a sighting later, so the test cannot fail for that.
const HOLD: Duration = Duration::from_millis(120);
const SECRET: &str = "secret";
const PATIENCE: Duration = Duration::from_secs(60);

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

/// The metrics that an order moves. Call it from inside the node's namespace.
fn telling_metrics() -> Vec<String> {
    let page = http::get(&Target::default(), "/metrics").unwrap().body;
    let tells = |line: &&str| ["order", "batch", "_log_", "_sender_"].iter().any(|word| line.contains(word));
    page.lines().filter(tells).map(String::from).collect()
}

fn segments(log_dir: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(log_dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|it| it == "log"))
        .map(|it| fs::read(it).unwrap())
        .collect()
}

/// When `look` first changes after the watch begins, if it does within `limit`.
fn when_it_moves<T: PartialEq>(watching: &Barrier, limit: Duration, look: impl Fn() -> T) -> Option<Instant> {
    eventually("what is watched rests", || {
        let before = look();
        std::thread::sleep(Duration::from_secs(2));
        (look() == before).then_some(())
    });
    watching.wait();
    let at_rest = look();
    watching.wait();
    let began = Instant::now();
    while look() == at_rest {
        if began.elapsed() > limit {
            return None;
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    Some(Instant::now())
}

fn when_metrics_move(host: &Namespace, watching: &Barrier) -> Instant {
    host.run(|| when_it_moves(watching, PATIENCE, telling_metrics))
        .unwrap()
        .expect("a metric counts the order")
}

fn when_a_subscriber_reads(host: &Namespace, watching: &Barrier) -> Instant {
    let watch = async {
        let mut subscriber = Subscriber::connect(Target::default(), Start::Now).await.unwrap();
        watching.wait();
        watching.wait();
        while !matches!(subscriber.next().await.unwrap(), Event::Order(order) if order.bytes == SECRET) {}
        Instant::now()
    };
    host.run(|| block_on(watch)).unwrap()
}

/// Joins the venue at once. After `watch` is set, it returns when a daemon first lets on that the publisher's
/// log has grown.
fn when_a_peer_learns(mut pryer: Pryer, watch: &AtomicBool, watching: &Barrier) -> Instant {
    let asked = [NodeId(0), NodeId(1)];
    let (mut known, began) = ([0; 2], Instant::now());
    while !watch.load(Ordering::Acquire) || known[0] == 0 || known[0] != known[1] {
        assert!(began.elapsed() < 4 * PATIENCE, "the daemons' logs never agreed: {known:?}");
        for (from, end) in pryer.ask(&asked, asked[0]) {
            known.get_mut(from.index()).into_iter().for_each(|known| *known = end.max(*known));
        }
    }
    let waited = || [(); 2].map(|()| watching.wait());
    std::thread::scope(|scope| {
        // It goes on asking meanwhile, or the daemons would miss a member.
        scope.spawn(waited);
        let began = Instant::now();
        while pryer.ask(&asked, asked[0]).iter().all(|&(_, end)| end <= known[0]) {
            assert!(began.elapsed() < 4 * PATIENCE, "no daemon ever gave the order");
        }
        Instant::now()
    })
}

/// Returns when the order was submitted, once it is confirmed.
fn publish(host: &Namespace) -> Instant {
    let publish = async {
        let publisher = Publisher::connect(Target::default()).await.unwrap();
        let submitted = Instant::now();
        publisher.publish(SECRET).await.unwrap();
        submitted
    };
    host.run(|| block_on(publish)).unwrap()
}

/// A node also writes of other things, the more so on a busy machine. A line about a held order would come with
/// every order, so one order that draws none shows that there is no such line.
fn await_a_silent_hold(host: &Namespace, stderr: impl Fn() -> [String; 2] + Sync) {
    eventually("an order is held with no line on standard error", || {
        let watching = Barrier::new(2);
        std::thread::scope(|scope| {
            let line = scope.spawn(|| when_it_moves(&watching, 10 * HOLD, &stderr));
            watching.wait();
            watching.wait();
            let submitted = publish(host);
            line.join().unwrap().is_none_or(|seen| seen >= submitted + HOLD).then_some(())
        })
    });
}

#[test]
fn neither_the_publisher_nor_its_neighbour_shows_a_held_order() {
    if !in_isolation() {
        return;
    }
    let near = Site { trunk: Duration::from_millis(1), ..site(24) };
    let far = Site { trunk: HOLD + Duration::from_millis(30), ..site(24) };
    let sites = [near.clone(), near.clone(), far, near];
    let venue = Venue::start_first(3, &sites);
    let hosts = [0, 1, 2, 3].map(|id| venue.daemons.host(id));
    let pryer = hosts[3].run(|| Pryer::new(&venue.config(3))).unwrap();
    let stderr = |node| fs::read_to_string(venue.daemons.file(node, "stderr")).unwrap();
    let neighbours_log = venue.config(1).log_dir();

    let (watch, watching) = (AtomicBool::new(false), Barrier::new(7));
    std::thread::scope(|scope| {
        let peer = scope.spawn(|| when_a_peer_learns(pryer, &watch, &watching));
        venue.await_anchors(&sites);
        eventually("an order is confirmed", || venue.daemons.output(0, &["publish", "warm up"]));
        watch.store(true, Ordering::Release);

        let file = || when_it_moves(&watching, PATIENCE, || segments(&neighbours_log)).expect("it is stored");
        let watchers = [
            ("the publisher's metrics", scope.spawn(|| when_metrics_move(hosts[0], &watching))),
            ("the neighbour's metrics", scope.spawn(|| when_metrics_move(hosts[1], &watching))),
            ("the publisher's subscriber", scope.spawn(|| when_a_subscriber_reads(hosts[0], &watching))),
            ("the neighbour's subscriber", scope.spawn(|| when_a_subscriber_reads(hosts[1], &watching))),
            ("the neighbour's disk", scope.spawn(file)),
            ("an answer to a peer", peer),
        ];
        watching.wait();
        watching.wait();
        let submitted = publish(hosts[0]);
        let sightings = watchers.map(|(watcher, thread)| (watcher, thread.join().unwrap()));
        for (watcher, seen) in sightings {
            let after = seen.saturating_duration_since(submitted);
            println!("{watcher} showed it after {after:?}");
            assert!(after >= HOLD, "{watcher} showed the order after {after:?}");
        }
    });

    await_a_silent_hold(hosts[0], || [0, 1].map(stderr));
    for said in [0, 1].map(stderr) {
        assert!(said.contains("taking orders") && !said.contains(SECRET), "{said}");
    }
    // The publisher's own disk must have the order before any copy leaves, so nobody else may look there.
    assert_eq!(fs::metadata(venue.config(0).log_dir()).unwrap().permissions().mode() & 0o077, 0);
}
