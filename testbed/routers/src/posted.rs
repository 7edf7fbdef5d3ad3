//! A venue with lopsided routes, some of whose members share a fleet of posts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use serde_json::Value;

use crate::admission::signers;
use crate::daemons::Daemons;
use crate::draw::Recipe;
use crate::judge::Reading;
use crate::post::start_fleet;
use crate::rig::Rig;
use crate::trial::{health, publish, readings, takes_orders};
use crate::trick::Trick;
use crate::world::World;

pub const MOST_POSTED_HEAD_START_US: i64 = 2000;
const ORDERS: usize = 100;
const START_LIMIT: Duration = Duration::from_secs(120);
/// An owner whose post is queued never says `fair`, so it gets this long to time its peers.
const SETTLING: Duration = Duration::from_secs(30);

/// From the first read anywhere to the last honest one. No member is left out, and nothing is allowed for.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct HeadStart {
    /// On the usual order of the worst publisher.
    pub usual_us: i64,
    /// Over all orders. A stall of this machine is in it.
    pub p99_us: i64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Posted {
    pub seed: u64,
    pub posts: usize,
    pub tricks: Vec<Trick>,
    pub through_posts: HeadStart,
    /// Of another member, which has none.
    pub direct: HeadStart,
    /// For each owner, how long after the instant each member usually reads.
    pub late_us: Vec<BTreeMap<String, i64>>,
    /// The owners' own, at the end.
    pub statuses: Vec<Value>,
}

/// Every site is listed as its provider states it. Three honest members in different cities own the posts.
pub fn try_posts(recipe: &Recipe, daemon: &Path) -> anyhow::Result<Posted> {
    let (world, posts) = recipe.draw_with_fleet();
    let (rig, owners) = (Rig::build(&world.plan)?, signers(&world));
    let control = Vec::from_iter(world.honest().find(|id| !owners.contains(id)));
    let publishers = [&owners[..], &control].concat();
    let mut daemons = Daemons::prepare(daemon, &world, &rig, &world.facts)?;
    daemons.luck = None;
    start_fleet(&posts, &owners, &world, &rig, &mut daemons)?;
    let began = Instant::now();
    (0..world.members.len()).try_for_each(|id| daemons.start(id, "info"))?;
    while let Some(&id) = publishers.iter().find(|&&id| !takes_orders(&health(&daemons, id))) {
        ensure!(began.elapsed() < START_LIMIT, "node {id} takes no orders: {}", health(&daemons, id));
        std::thread::sleep(Duration::from_millis(500));
    }
    std::thread::sleep(SETTLING);
    publish(&daemons, &publishers, ORDERS)?;
    let began = Instant::now();
    let reads = loop {
        daemons.check_alive()?;
        match all_reads(&daemons, &world, &publishers) {
            Err(_) if began.elapsed() < SETTLING => std::thread::sleep(Duration::from_secs(2)),
            reads => break reads?,
        }
    };
    Ok(Posted {
        seed: recipe.seed,
        posts: posts.len(),
        tricks: world.members.iter().filter_map(|member| member.trick.clone()).collect(),
        through_posts: head_start(&world, &owners, &reads),
        direct: head_start(&world, &control, &reads),
        late_us: owners.iter().map(|&owner| lateness_us(&world, owner, &reads)).collect(),
        statuses: owners.iter().map(|&id| daemons.page(id, "/status").unwrap_or_default()).collect(),
    })
}

/// Fails while a member lacks an order that another has.
fn all_reads(daemons: &Daemons, world: &World, publishers: &[usize]) -> anyhow::Result<Vec<Reading>> {
    let reads = (0..world.members.len()).flat_map(|id| readings(daemons, id));
    let reads: Vec<_> = reads.filter(|it| it.reader != it.publisher).collect();
    for &id in publishers {
        // A node on a busy machine rightly refuses some orders.
        let own = reads.iter().filter(|it| it.publisher == id);
        let orders = BTreeSet::from_iter(own.clone().map(|it| it.sequence)).len();
        ensure!(orders * 2 > ORDERS, "node {id} published only {orders} orders: {}", health(daemons, id));
        for reader in (0..world.members.len()).filter(|&reader| reader != id) {
            let read = own.clone().filter(|it| it.reader == reader).count();
            ensure!(
                read == orders,
                "node {reader} has {read} of the {orders} orders of node {id}: {}",
                health(daemons, reader)
            );
        }
    }
    Ok(reads)
}

fn percentile(mut values: Vec<i64>, percent: usize) -> i64 {
    values.sort_unstable();
    values.get(values.len() * percent / 100).copied().unwrap_or(0)
}

fn head_start(world: &World, publishers: &[usize], reads: &[Reading]) -> HeadStart {
    let of_publisher = |&publisher: &usize| {
        let mut orders = BTreeMap::new();
        for read in reads.iter().filter(|it| it.publisher == publisher) {
            let (first, last) = orders.entry(read.sequence).or_insert((i64::MAX, i64::MIN));
            *first = read.after_ns.min(*first);
            if world.members[read.reader].trick.is_none() {
                *last = read.after_ns.max(*last);
            }
        }
        Vec::from_iter(orders.into_values().map(|(first, last)| (last - first) / 1000))
    };
    let all: Vec<_> = publishers.iter().map(of_publisher).collect();
    HeadStart {
        p99_us: percentile(all.concat(), 99),
        usual_us: all.into_iter().map(|orders| percentile(orders, 50)).max().unwrap_or(0),
    }
}

fn lateness_us(world: &World, publisher: usize, reads: &[Reading]) -> BTreeMap<String, i64> {
    let of_reader = |reader: usize| {
        let own = reads.iter().filter(|it| (it.publisher, it.reader) == (publisher, reader));
        let name = world.plan[world.members[reader].host].name.clone();
        (name, percentile(own.map(|it| it.after_ns / 1000).collect(), 50))
    };
    (0..world.members.len()).filter(|&reader| reader != publisher).map(of_reader).collect()
}
