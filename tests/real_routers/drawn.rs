//! Whole venues of production daemons, on the networks of [`TRIALS`].
//!
//! A busy machine can make any copy late, so these tests ask only what lateness cannot falsify: that the venue
//! starts, that no order is lost, and that nobody reads one early. The same venues are held to 500 us in virtual
//! time by `testbed/routers/tests/rehearsal/trials.rs`, and in real time by `bench/real_time`.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use evencast_netns::in_isolation;
use evencast_routers::star::LIE;
use evencast_routers::{Daemons, Facts, Rig, TRIALS, World, asymmetry, path};
use serde_json::Value;

use crate::venue::{await_start, eventually};

const ORDERS: usize = 20;
/// Orders begin once every honest node says `fair`, or after this long. What is asked holds either way.
const SETTLING: Duration = Duration::from_secs(60);

struct Venue {
    world: World,
    daemons: Daemons,
    _rig: Rig,
}

impl Venue {
    fn start(name: &str) -> Self {
        let trial = TRIALS.iter().find(|trial| trial.name == name).unwrap();
        let world = trial.recipe().draw();
        let rig = Rig::build(&world.plan).unwrap();
        let facts = if trial.facts == Facts::None { &[][..] } else { &world.facts };
        let mut daemons =
            Daemons::prepare(Path::new(env!("CARGO_BIN_EXE_evencast")), &world, &rig, facts).unwrap();
        world.post.iter().for_each(|post| post.start(&world, &rig, &mut daemons).unwrap());
        (0..world.members.len()).for_each(|id| daemons.start(id, "info").unwrap());

        let (venue, began) = (Self { world, daemons, _rig: rig }, Instant::now());
        await_start("every honest node takes orders", || {
            let is_ready = |id| {
                let health = &venue.status(id)["health"];
                if began.elapsed() > 4 * SETTLING && !health["refusal"].is_null() {
                    println!("still waiting for node {id}: {health}");
                }
                health.get("refusal").is_some_and(Value::is_null)
                    && (health["fairness"] == "fair"
                        || began.elapsed() > SETTLING
                        || venue.world.post.is_some())
            };
            venue.world.honest().all(is_ready).then_some(())
        });
        venue.world.post.iter().for_each(|post| venue.await_takeover(post.owner_in(&venue.world)));
        venue
    }

    /// The liar holds a queue in the post's uplink, so the post's owner reaches every peer sooner by itself.
    fn await_takeover(&self, owner: usize) {
        eventually("the owner has seen the queue, and serves every peer itself", || {
            let status = self.status(owner);
            let post = &status["fleet"]["posts"][0];
            let is_degraded = status["health"]["fairness"] == "degraded";
            (post["queue_us"].as_u64() > Some(29_000) && post["peers"] == 0 && is_degraded).then_some(())
        });
    }

    fn status(&self, id: usize) -> Value {
        self.daemons.page(id, "/status").unwrap_or_default()
    }

    /// Every honest member publishes. Every member must read each confirmed order, and none twice or out of turn.
    fn trade(&self) {
        let publishers = Vec::from_iter(self.world.honest());
        let confirmed: Vec<_> = std::thread::scope(|scope| {
            let traders = Vec::from_iter(publishers.iter().map(|&id| scope.spawn(move || self.publish(id))));
            traders.into_iter().map(|trader| trader.join().unwrap()).collect()
        });
        for reader in 0..self.world.members.len() {
            let orders = eventually("a member has every confirmed order", || {
                let has = |orders: &[Value], id: &Value| orders.iter().any(|order| order["id"] == *id);
                self.orders(reader).filter(|orders| confirmed.iter().flatten().all(|id| has(orders, id)))
            });
            for &publisher in &publishers {
                let own = Vec::from_iter(orders.iter().filter(|order| order["publisher"] == publisher));
                let number = |order: &&Value| order["text"].as_str().unwrap().parse::<usize>().unwrap();
                assert!(own.iter().map(number).is_sorted_by(|a, b| a < b), "{own:?}");
                if publisher != reader {
                    self.assert_none_is_early(publisher, reader, &own);
                }
            }
        }
    }

    /// Returns the ids of enough confirmed orders. A node whose disk stalls rightly refuses some, so more may follow.
    fn publish(&self, id: usize) -> Vec<Value> {
        let (mut numbers, mut confirmed) = (0.., Vec::new());
        eventually("a member's orders are confirmed", || {
            let mut trader = self.daemons.spawn(id, &["publish", "--json", "--rate", "6"]).unwrap();
            let lines: String = numbers.by_ref().take(ORDERS).map(|number| format!("{number}\n")).collect();
            // A trader that cannot reach its node ends, and confirms nothing.
            let _ = trader.stdin.take().unwrap().write_all(lines.as_bytes());
            let printed = String::from_utf8(trader.wait_with_output().unwrap().stdout).unwrap();
            let outcomes = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
            confirmed.extend(outcomes.filter(|it| it["type"] == "confirmed").map(|it| it["id"].clone()));
            (confirmed.len() >= ORDERS).then_some(())
        });
        confirmed
    }

    fn orders(&self, reader: usize) -> Option<Vec<Value>> {
        let printed =
            self.daemons.output(reader, &["subscribe", "--from", "beginning", "--until-live", "--json"])?;
        let events = printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        Some(events.filter(|event| event["type"] == "order").collect())
    }

    /// A credited lie would win half of [`LIE`], and a copy that was not held would win the way to the farthest peer.
    fn assert_none_is_early(&self, publisher: usize, reader: usize, orders: &[&Value]) {
        let plan = &self.world.plan;
        let [from, to] = [publisher, reader].map(|id| plan.seat_of(self.world.members[id].host).0.router());
        let limit = LIE / 6 + asymmetry(&path(plan, from, to));
        for order in orders {
            let ns = |field: &str| order[field].as_u64().unwrap();
            let lead = Duration::from_nanos(ns("instant_ns").saturating_sub(ns("arrived_ns")));
            assert!(
                lead < limit,
                "member {reader} read {lead:?} before the instant: {order}\n{}",
                self.world
            );
        }
    }
}

macro_rules! lose_nothing_and_show_nothing_early {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            if in_isolation() {
                Venue::start(stringify!($name)).trade();
            }
        }
    )*};
}

evencast_routers::with_trial_names!(lose_nothing_and_show_nothing_early);
