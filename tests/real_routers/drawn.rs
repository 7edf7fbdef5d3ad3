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

use crate::venue::eventually;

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
        eventually("every honest node takes orders", || {
            let is_ready = |id| {
                let health = &venue.status(id)["health"];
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

    /// Every honest member publishes, and every member must read each order once, in its publisher's sequence.
    fn trade(&self) {
        let texts = Vec::from_iter((0..ORDERS).map(|nth| format!("order {nth}")));
        let start = |id| {
            let mut trader = self.daemons.spawn(id, &["publish", "--rate", "6", "--timeout", "60"]).unwrap();
            trader.stdin.take().unwrap().write_all((texts.join("\n") + "\n").as_bytes()).unwrap();
            trader
        };
        for trader in Vec::from_iter(self.world.honest().map(start)) {
            let output = trader.wait_with_output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
        for reader in 0..self.world.members.len() {
            let orders = eventually("a member has every order", || {
                Some(self.orders(reader)?)
                    .filter(|orders| orders.len() >= ORDERS * self.world.honest().count())
            });
            for publisher in self.world.honest() {
                let own = Vec::from_iter(orders.iter().filter(|order| order["publisher"] == publisher));
                assert_eq!(Vec::from_iter(own.iter().map(|it| it["text"].as_str().unwrap())), texts);
                if publisher != reader {
                    self.assert_none_is_early(publisher, reader, &own);
                }
            }
        }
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
