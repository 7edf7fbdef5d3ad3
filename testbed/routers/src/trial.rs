//! One venue, from a cold start to its verdict.

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use evencast_types::PrefixNote;
use serde::Serialize;
use serde_json::Value;

use crate::admission::admit;
use crate::cores::Cores;
use crate::daemons::Daemons;
use crate::draw::Recipe;
use crate::judge::{self, Figures, Pair, Reading};
use crate::rig::Rig;
use crate::sounding;
use crate::trick::Trick;
use crate::wires::Toll;
use crate::world::World;

/// Every honest node must take orders this long after the start.
const START_LIMIT: Duration = Duration::from_secs(90);
/// From all publishers together. One thread carries every copy across every hop.
const ORDERS_PER_S: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Facts {
    /// The venue file vouches for nothing
    None,
    /// It lists every site as its provider states it, less what `evencast venue review` passes over
    Listed,
    /// It lists every site as it is stated, with no review, so a false fact always gets in
    Stated,
    /// It has the providers' answers to what `evencast venue suggest` asks in a first run with none
    Suggested,
}

#[derive(Clone, Debug)]
pub struct Trial {
    pub recipe: Recipe,
    pub facts: Facts,
    /// False for a daemon of wire 4, which cannot read them.
    pub lists_inlets: bool,
    pub daemon: PathBuf,
    /// How many each honest member publishes.
    pub orders: usize,
    /// Orders begin once every honest node says `fair`, or after `patience`; and then after `settle`.
    pub patience: Duration,
    pub settle: Duration,
    /// The machine may delay every copy, so lateness is judged by the credits.
    pub is_busy: bool,
    /// Picks the daemons' dice. With none, they draw their own.
    pub luck: Option<u16>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    pub seed: u64,
    pub members: usize,
    pub facts: Facts,
    pub shapes: Vec<&'static str>,
    pub tricks: Vec<Trick>,
    /// Until every honest node took orders, and until every one said `fair`.
    pub start_s: Option<f64>,
    pub fair_s: Option<f64>,
    #[serde(flatten)]
    pub figures: Figures,
    /// As `late_us`, but only from senders that say `fair` at the end.
    pub late_under_fair_us: i64,
    /// The most by which a round trip across the rig differed from the plan's.
    pub rig_error_us: u64,
    pub rig_frames: Toll,
    /// What `evencast venue suggest` printed, if it was asked.
    pub suggestions: Value,
    /// What the signers' reviews objected to.
    pub objections: Vec<String>,
    /// Empty if the venue was fair.
    pub faults: Vec<String>,
    pub pairs: Vec<Pair>,
    /// Each node's own, at the end.
    pub statuses: Vec<Value>,
}

pub fn try_venue(trial: &Trial) -> anyhow::Result<Outcome> {
    let mut world = trial.recipe.draw();
    for note in world.facts.iter_mut().filter(|_| !trial.lists_inlets) {
        note.inlets.clear();
    }
    let rig = Rig::build(&world.plan)?;
    let rig_error = sounding::rig_error(&world, &rig)?;
    let honest: Vec<_> = world.honest().collect();
    let (mut suggestions, mut objections) = (Value::Null, Vec::new());
    let facts = &match trial.facts {
        Facts::None => Vec::new(),
        Facts::Stated => world.facts.clone(),
        Facts::Listed => admit(&trial.daemon, &world, &rig, world.facts.clone(), &mut objections)?,
        Facts::Suggested => {
            suggestions = suggest(trial, &world, &rig, &honest)?;
            admit(&trial.daemon, &world, &rig, answers(&world, &suggestions), &mut objections)?
        }
    };

    let _cores = Cores::take(world.members.len());
    let mut daemons = Daemons::prepare(&trial.daemon, &world, &rig, facts)?;
    daemons.luck = trial.luck;
    world.post.iter().try_for_each(|post| post.start(&world, &rig, &mut daemons))?;
    let [start, fair] = start(&mut daemons, &world, &honest, trial.patience)?;
    std::thread::sleep(trial.settle);
    let publishers: Vec<_> =
        honest.iter().copied().filter(|&id| takes_orders(&health(&daemons, id))).collect();
    publish(&daemons, &publishers, trial.orders)?;
    let readings = (0..world.members.len()).flat_map(|id| readings(&daemons, id)).collect();
    daemons.check_alive()?;

    let pages =
        |path| Vec::from_iter((0..world.members.len()).map(|id| daemons.page(id, path).unwrap_or_default()));
    let (peers, statuses) = (pages("/peers"), pages("/status"));
    world.post.iter().try_for_each(|post| post.check_linked(&world, &statuses))?;
    let account = |publisher: usize, reader: usize| {
        let mut peers = peers[publisher].as_array().into_iter().flatten();
        peers.find(|peer| peer["id"] == reader).cloned().unwrap_or_default()
    };
    let is_told = |id: usize| statuses[id]["served"]["late_because"].is_string();
    let (pairs, figures) = judge::verdict(&world, facts, readings, trial.is_busy, account, is_told);
    let mut faults = figures.faults(trial.facts != Facts::None);
    if start.is_none_or(|start| start > START_LIMIT) {
        let idle = honest.iter().filter(|id| !publishers.contains(id));
        let names: String = idle.map(|&id| format!(" {}", world.plan[world.members[id].host].name)).collect();
        faults.insert(0, format!("no start in {START_LIMIT:?}{names}"));
    }
    let owing = if start.is_some_and(|start| start <= START_LIMIT) { honest.len() } else { publishers.len() };
    if pairs.len() < owing * (world.members.len() - 1) {
        faults.insert(0, "some members read nothing from some publishers".into());
    }
    let says_fair =
        |name: &str| statuses.iter().any(|it| it["name"] == name && it["health"]["fairness"] == "fair");
    let under_fair = pairs.iter().filter(|it| it.is_judged() && says_fair(&it.publisher));
    let late_under_fair_us = under_fair.map(|it| it.late_us - it.due_us).max().unwrap_or(0);
    drop(daemons);
    let rig_frames = rig.finish();
    let overdue_percent = rig_frames.overdue * 100 / rig_frames.delivered.max(1);
    if overdue_percent > 0 && !faults.is_empty() {
        faults.push(format!("but the wires were behind on {overdue_percent}% of frames, so try fewer jobs"));
    }
    Ok(Outcome {
        seed: trial.recipe.seed,
        members: world.members.len(),
        facts: trial.facts,
        tricks: world.members.iter().filter_map(|member| member.trick.clone()).collect(),
        shapes: world.shapes,
        start_s: start.map(|span| span.as_secs_f64()),
        fair_s: fair.map(|span| span.as_secs_f64()),
        figures,
        late_under_fair_us,
        rig_error_us: rig_error.as_micros() as u64,
        rig_frames,
        suggestions,
        objections,
        faults,
        pairs,
        statuses,
    })
}

/// What the first honest member's node suggests, in a venue that vouches for nothing.
fn suggest(trial: &Trial, world: &World, rig: &Rig, honest: &[usize]) -> anyhow::Result<Value> {
    let _cores = Cores::take(world.members.len());
    let mut daemons = Daemons::prepare(&trial.daemon, world, rig, &[])?;
    start(&mut daemons, world, honest, trial.patience)?;
    let printed = daemons.output(honest[0], &["venue", "suggest", "--json"]);
    Ok(serde_json::from_str(&printed.context("`evencast venue suggest` failed")?)?)
}

/// A routed block is no subnet, so its provider has nothing to vouch for.
fn answers(world: &World, suggestions: &Value) -> Vec<PrefixNote> {
    let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
    let entries = items(&suggestions["questions"]).into_iter();
    let named = entries.flat_map(|entry| items(&entry["members"])).filter_map(|id| id.as_u64());
    let addresses: Vec<_> = named.map(|id| world.members[id as usize].address).collect();
    let is_asked = |fact: &&PrefixNote| addresses.iter().any(|address| fact.prefix.contains(address));
    let mut answers: Vec<_> = world.facts.iter().filter(is_asked).cloned().collect();
    // A router with tenants is named only together with their site.
    let named: Vec<_> = answers.iter().filter_map(|fact| fact.last_router).collect();
    let has_tenants = |router| world.facts.iter().any(|fact| fact.last_router == Some(router));
    for fact in &mut answers {
        fact.anchors.retain(|anchor| named.contains(&anchor.address) || !has_tenants(anchor.address));
    }
    answers
}

pub(crate) fn health(daemons: &Daemons, id: usize) -> Value {
    daemons.page(id, "/status").map_or(Value::Null, |mut status| status["health"].take())
}

pub(crate) fn takes_orders(health: &Value) -> bool {
    health.get("refusal").is_some_and(Value::is_null)
}

/// How long it took until all honest nodes took orders, and until they also said `fair`. One that knows
/// its peers to be late is not waited for, and the venue then has no such time.
fn start(
    daemons: &mut Daemons,
    world: &World,
    honest: &[usize],
    patience: Duration,
) -> anyhow::Result<[Option<Duration>; 2]> {
    let (began, mut started) = (Instant::now(), None);
    (0..world.members.len()).try_for_each(|id| daemons.start(id, "info"))?;
    while began.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(500));
        daemons.check_alive()?;
        let healths: Vec<_> = honest.iter().map(|&id| health(daemons, id)).take_while(takes_orders).collect();
        if healths.len() == honest.len() {
            started.get_or_insert(began.elapsed());
            let serves_late =
                |id| daemons.page(id, "/status").is_some_and(|it| it["serves_peers_late"] == true);
            let unfair =
                || healths.iter().zip(honest).filter(|it| it.0["fairness"] != "fair").map(|it| *it.1);
            if unfair().all(serves_late) {
                return Ok([started, unfair().next().is_none().then(|| began.elapsed())]);
            }
        }
    }
    Ok([started, None])
}

pub(crate) fn publish(daemons: &Daemons, publishers: &[usize], orders: usize) -> anyhow::Result<()> {
    let (mut traders, rate) = (Vec::new(), ORDERS_PER_S.div_ceil(publishers.len().max(1)).to_string());
    for &id in publishers {
        let mut trader = daemons.spawn(id, &["publish", "--rate", &rate, "--timeout", "10"])?;
        let input = trader.stdin.as_mut().expect("it is piped");
        input.write_all("buy 10 at 99\n".repeat(orders).as_bytes()).context("a trader has ended")?;
        trader.stdin = None;
        traders.push(trader);
    }
    traders.into_iter().try_for_each(|trader| trader.wait_with_output().map(drop))?;
    // The last copies are still on their way to those who are not witnesses.
    std::thread::sleep(Duration::from_millis(500));
    Ok(())
}

pub(crate) fn readings(daemons: &Daemons, reader: usize) -> Vec<Reading> {
    let printed = daemons.output(reader, &["subscribe", "--from", "beginning", "--until-live", "--json"]);
    let reading = |line: &str| {
        let order: Value = serde_json::from_str(line).ok()?;
        Some(Reading {
            publisher: order["publisher"].as_u64()? as usize,
            reader,
            sequence: order["sequence"].as_u64()?,
            after_ns: order["arrived_ns"].as_i64()? - order["instant_ns"].as_i64()?,
        })
    };
    printed.unwrap_or_default().lines().filter_map(reading).collect()
}
