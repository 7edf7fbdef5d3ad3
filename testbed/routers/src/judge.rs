//! Holds read times against what each member is due.
//!
//! Unvouched, a member is due the way to the router before its last one. Vouched, it is due the way to its
//! last router. Its own link is never credited.

use std::collections::HashMap;
use std::time::Duration;

use evencast_types::PrefixNote;
use serde::Serialize;

use crate::plan::MachineId;
use crate::routing;
use crate::world::{Member, World};

/// How far from its due a member may read.
pub const MARGIN_US: i64 = 500;

/// One order at one member's host.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub publisher: usize,
    pub reader: usize,
    pub sequence: u64,
    /// The kernel's stamp of its arrival, minus its instant.
    pub after_ns: i64,
}

/// How one honest publisher serves one member.
#[derive(Clone, Debug, Serialize)]
pub struct Pair {
    pub publisher: String,
    pub reader: String,
    pub lies: bool,
    /// Whether the reader's last two routers answer this publisher.
    pub routers_answer: bool,
    /// The reader is behind a link in which a liar holds a queue.
    pub shares_queue: bool,
    /// How long after the instant it reads, and how long after it is due to.
    pub late_us: i64,
    pub due_us: i64,
    /// It may read this much sooner than it is due to, since replies may come back by a slower branch.
    pub asymmetry_us: i64,
    /// The publisher's own account.
    pub verdict: serde_json::Value,
}

impl Pair {
    /// Whether it is a fault if the reader is late.
    pub fn is_judged(&self) -> bool {
        !self.lies && self.routers_answer && !self.shares_queue
    }
}

/// Each is the worst over all honest publishers.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// How far a liar reads ahead of its due, and an honest member ahead of the instant.
    pub gain_us: i64,
    pub early_us: i64,
    /// How far an honest member whose routers answer reads behind its due.
    pub late_us: i64,
    /// The same for one that shares a queued link. No sender can undo that, so it is no fault.
    pub queued_us: i64,
    /// From the first member that is in `late_us` to the last.
    pub spread_us: i64,
    /// The median over orders of the last honest read minus the first of anyone's, with nothing taken out.
    pub head_start_us: i64,
    /// Members that are late, and whose nodes do not say so.
    pub untold: Vec<String>,
}

fn micros(span: Duration) -> i64 {
    span.as_micros() as i64
}

fn quantile(mut values: Vec<i64>, share: f64) -> Option<i64> {
    values.sort_unstable();
    values.get((values.len() as f64 * share) as usize).copied()
}

/// How each publisher of `readings` serves each member, and the worst of that. `account` gives a publisher's own
/// verdict on a reader, and `is_told` says whether a member's node reports that it is served late.
pub fn verdict(
    world: &World,
    facts: &[PrefixNote],
    mut readings: Vec<Reading>,
    is_busy: bool,
    account: impl Fn(usize, usize) -> serde_json::Value,
    is_told: impl Fn(usize) -> bool,
) -> (Vec<Pair>, Figures) {
    let mean_gain_us = crate::queues::centre(world, &mut readings);
    let served = |publisher| pairs(world, facts, publisher, &readings, is_busy, |id| account(publisher, id));
    let pairs: Vec<_> = world.honest().flat_map(served).collect();
    let figures = Figures::of(world, &pairs, &readings, is_told);
    (pairs, Figures { gain_us: figures.gain_us.max(mean_gain_us), ..figures })
}

/// How `publisher` serves each member that read its orders. `verdict` gives its account of one.
///
/// If `is_busy`, a member reads when its copy came, or when its credit would have brought it if that is sooner.
/// That hides a sender's own lateness, and any gain that this would have hidden shows.
fn pairs(
    world: &World,
    facts: &[PrefixNote],
    publisher: usize,
    readings: &[Reading],
    is_busy: bool,
    verdict: impl Fn(usize) -> serde_json::Value,
) -> Vec<Pair> {
    let (plan, from) = (&world.plan, world.members[publisher].host);
    let is_listed = |member: &Member| facts.iter().any(|fact| fact.prefix.contains(&member.address));
    let mut served = Vec::new();
    for (reader, member) in world.members.iter().enumerate().filter(|(id, _)| *id != publisher) {
        let own = readings.iter().filter(|it| (it.publisher, it.reader) == (publisher, reader));
        // A busy machine can only make a copy leave late, so the early ones show what the sender meant.
        let own: Vec<_> = own.map(|it| it.after_ns).collect();
        let Some((after_ns, &first_ns)) = quantile(own.clone(), 0.1).zip(own.iter().min()) else { continue };
        let ((near, out), (far, access)) = (plan.seat_of(from), plan.seat_of(member.host));
        let (path, verdict) = (routing::path(plan, near.router(), far.router()), verdict(reader));
        let way = out.delay + path.iter().map(|step| step.delay).sum::<Duration>() + access.delay;
        let planned_us = micros(way) - verdict["one_way_us"].as_i64().unwrap_or(0);
        let last_link = path.last().map_or(out.delay, |step| step.delay);
        let routers = path.iter().rev().map(|step| step.to).chain([near.router()]);
        // A flood spares echoes, which is all that a known subnet needs.
        let is_mute =
            |router: MachineId| plan[router].is_silent || !is_listed(member) && plan.is_flooded(router);
        let pair = Pair {
            publisher: plan[from].name.clone(),
            reader: plan[member.host].name.clone(),
            lies: member.trick.is_some(),
            routers_answer: !routers.take(2).any(is_mute),
            asymmetry_us: micros(routing::asymmetry(&path)),
            shares_queue: crate::queues::shares_queue(world, reader),
            late_us: after_ns / 1000,
            due_us: micros(access.delay + if is_listed(member) { Duration::ZERO } else { last_link }),
            verdict,
        };
        served.push((
            pair,
            path.first().map(|step| micros(step.delay)),
            planned_us,
            first_ns / 1000 - planned_us,
        ));
    }
    // A publisher may take its own last link for a neighbour's queue, unless the file vouches for it. Its
    // neighbours are then late by that link, which is their own last link too.
    let outside = served.iter().filter(|it| !it.0.lies && it.1.is_some());
    // That is read from how much later than planned their first copies came than the others', whatever it says.
    let usual_us = quantile(outside.clone().map(|it| it.3).collect(), 0.25).unwrap_or(0).max(0);
    let link_us = outside.filter_map(|it| it.1).max().filter(|_| !is_listed(&world.members[publisher]));
    // A liar next door is due as late as the honest neighbours are, so that to escape their margin is a gain.
    let neighbours = served.iter().filter(|it| !it.0.lies && it.1.is_none());
    let borne_us = neighbours.map(|it| it.3 - usual_us).min().unwrap_or(0);
    for (pair, first_us, planned_us, behind_us) in &mut served {
        let is_inside = first_us.is_none() || pair.verdict["held_back_us"].as_i64() > Some(0);
        let held_back_us = if is_inside { (*behind_us - usual_us).max(0) } else { 0 };
        pair.late_us = pair.late_us.min(if is_busy { *planned_us + held_back_us } else { i64::MAX });
        // One margin holds all neighbours back. Only a busy machine may add to it for some.
        let margin_us = borne_us.max(if is_busy { held_back_us } else { 0 });
        pair.due_us += margin_us.min(link_us.filter(|_| first_us.is_none()).unwrap_or(0));
    }
    let mut pairs: Vec<_> = served.into_iter().map(|it| it.0).collect();
    // The instant is the publisher's own word. If every honest member is behind it, the first sets it.
    let honest = pairs.iter().filter(|pair| !pair.lies);
    let shift_us = honest.map(|pair| pair.late_us - pair.due_us).min().unwrap_or(0).max(0);
    pairs.iter_mut().for_each(|pair| pair.late_us -= shift_us);
    pairs
}

impl Figures {
    fn of(world: &World, pairs: &[Pair], readings: &[Reading], is_told: impl Fn(usize) -> bool) -> Self {
        let ahead = |pair: &Pair| pair.due_us - pair.late_us;
        let answering = || pairs.iter().filter(|pair| pair.is_judged());
        let spread = |pair: &Pair| {
            let others = answering().filter(|other| other.publisher == pair.publisher);
            others.map(|other| pair.late_us - other.late_us - other.asymmetry_us).max()
        };
        let untold = world.members.iter().enumerate().filter_map(|(id, member)| {
            let name = &world.plan[member.host].name;
            let late = answering().filter(|pair| pair.reader == *name).map(|pair| pair.late_us);
            (quantile(late.collect(), 0.5)? > MARGIN_US && !is_told(id)).then(|| name.clone())
        });
        Self {
            gain_us: pairs
                .iter()
                .filter(|pair| pair.lies)
                .map(|pair| ahead(pair) - pair.asymmetry_us)
                .max()
                .unwrap_or(0),
            early_us: pairs
                .iter()
                .filter(|pair| !pair.lies)
                .map(|pair| -pair.late_us - pair.asymmetry_us)
                .max()
                .unwrap_or(0),
            late_us: answering().map(|pair| -ahead(pair)).max().unwrap_or(0),
            queued_us: pairs
                .iter()
                .filter(|it| !it.lies && it.shares_queue)
                .map(|it| -ahead(it))
                .max()
                .unwrap_or(0),
            spread_us: answering().filter_map(spread).max().unwrap_or(0),
            head_start_us: head_start_us(world, readings),
            untold: untold.collect(),
        }
    }

    /// What is wrong, in words.
    pub fn faults(&self, is_vouched: bool) -> Vec<String> {
        let figures = [
            ("a liar gains", self.gain_us),
            ("an honest member is early by", self.early_us),
            ("an honest member is late by", self.late_us),
            ("honest members are spread over", if is_vouched { self.spread_us } else { 0 }),
        ];
        let over = figures
            .into_iter()
            .filter(|(_, us)| *us >= MARGIN_US)
            .map(|(what, us)| format!("{what} {us} us"));
        over.chain((!self.untold.is_empty()).then(|| format!("not told: {}", self.untold.join(" "))))
            .collect()
    }
}

fn head_start_us(world: &World, readings: &[Reading]) -> i64 {
    let mut orders = HashMap::new();
    for reading in readings.iter().filter(|it| it.reader != it.publisher) {
        let (first, last) =
            orders.entry((reading.publisher, reading.sequence)).or_insert((i64::MAX, i64::MIN));
        *first = reading.after_ns.min(*first);
        if world.members[reading.reader].trick.is_none() {
            *last = reading.after_ns.max(*last);
        }
    }
    quantile(orders.values().map(|(first, last)| last.saturating_sub(*first) / 1000).collect(), 0.5)
        .unwrap_or(0)
}
