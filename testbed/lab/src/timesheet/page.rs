//! The timesheet, as Markdown.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use evencast_types::NodeId;

use super::refusals::Refused;
use super::threads::{ByKind, Spent};
use super::{Milestone, Part, Shift, Stage};

const LAST_NODES: usize = 5;
const BUSIEST_MACHINES: usize = 5;
/// A kind of thread that has less than this share of all threads' time, both awake and running, gets no row of its own.
const LEAST_SHARE: f64 = 0.005;

pub(super) fn write(
    parts: &BTreeMap<u16, Part>,
    name: impl Fn(NodeId) -> String,
) -> Result<String, fmt::Error> {
    let mut page = String::from("# Where the time went\n\n");
    milestones(&mut page, parts, name)?;
    for (stage, title) in [
        (Stage::Start, "The start, until 90% took orders"),
        (Stage::RestOfStart, "The rest of the start"),
        (Stage::Flow, "The flow"),
    ] {
        let shifts = Vec::from_iter(parts.values().filter_map(|it| Some((it.place, it.shifts.get(&stage)?))));
        if let Some((_, first)) = shifts.first() {
            writeln!(page, "\n## {title}: {:.1} s\n", first.seconds)?;
            threads(&mut page, &shifts)?;
            machines(&mut page, shifts)?;
        }
    }
    refusals(&mut page, parts)?;
    Ok(page)
}

fn refusals(page: &mut String, parts: &BTreeMap<u16, Part>) -> fmt::Result {
    let mut spans = BTreeMap::<u64, BTreeMap<&str, Refused>>::new();
    for ((from_s, cause), part) in parts.values().flat_map(|part| &part.refusals) {
        let sum = spans.entry(*from_s).or_default().entry(cause).or_default();
        *sum = Refused { orders: sum.orders + part.orders, nodes: sum.nodes + part.nodes };
    }
    if !spans.is_empty() {
        page.push_str(
            "\n## Refusals, by the nodes' own counters\n\n| From second | Orders, by cause |\n|---|---|\n",
        );
    }
    for (from_s, causes) in spans {
        let causes = causes.iter().map(|(cause, it)| format!("{cause}: {} at {} nodes", it.orders, it.nodes));
        writeln!(page, "| {from_s} | {} |", Vec::from_iter(causes).join("; "))?;
    }
    Ok(())
}

fn milestones(
    page: &mut String,
    parts: &BTreeMap<u16, Part>,
    name: impl Fn(NodeId) -> String,
) -> fmt::Result {
    page.push_str("| Honest founders, in seconds | Got there | Half | 90% | Last |\n|---|---|---|---|---|\n");
    let (mut last, seconds) =
        (String::new(), |ns: Option<u64>| ns.map_or("never".into(), |ns| format!("{:.2}", ns as f64 / 1e9)));
    for (milestone, title) in [
        (Milestone::Answers, "The daemon answers"),
        (Milestone::HasMetPeers, "It has heard 97% of its peers"),
        (Milestone::TakesOrders, "It takes orders"),
        (Milestone::SaysFair, "It says `fair`"),
        (Milestone::HasLastBlock, "It has the last block, from when that was asked for"),
    ] {
        let all = parts.values().flat_map(|part| part.passages.iter().map(move |it| (part.place, it)));
        let mut nodes = Vec::from_iter(
            all.filter(|(_, (key, _))| key.0 == milestone).map(|(place, (key, it))| (it, key.1, place)),
        );
        if nodes.is_empty() {
            continue;
        }
        nodes.sort_by_key(|it| it.0.at_ns.unwrap_or(u64::MAX));
        let [half, most, all] =
            [50, 90, 100].map(|percent| seconds(nodes[(nodes.len() * percent).div_ceil(100) - 1].0.at_ns));
        let there = nodes.iter().filter(|it| it.0.at_ns.is_some()).count();
        writeln!(page, "| {title} | {there} of {} | {half} | {most} | {all} |", nodes.len())?;
        writeln!(last, "\n{title}. The last, and what each said before:")?;
        for (passage, node, place) in nodes.iter().rev().take(LAST_NODES) {
            let (name, at) = (name(*node), seconds(passage.at_ns));
            writeln!(last, "- {name} (node {node}, machine {place}), {at}. {}", passage.reason)?;
        }
    }
    page.write_str(&last)
}

fn threads(page: &mut String, shifts: &[(u16, &Shift)]) -> fmt::Result {
    let (mut by_kind, mut all, mut rest) = (ByKind::new(), Spent::default(), Spent::default());
    for (_, shift) in shifts {
        for (kind, spent) in &shift.by_kind {
            by_kind.entry(kind.clone()).or_default().add(spent, 1.0 / shift.seconds);
            all.add(spent, 1.0 / shift.seconds);
        }
    }
    let awake = |it: &Spent| it.ran + it.queued + it.on_disk;
    let (mut rows, small): (Vec<_>, _) = by_kind
        .into_iter()
        .partition(|it| awake(&it.1) >= awake(&all) * LEAST_SHARE || it.1.ran >= all.ran * LEAST_SHARE);
    small.iter().for_each(|(_, spent)| rest.add(spent, 1.0));
    rows.sort_by(|a, b| b.1.ran.total_cmp(&a.1.ran));
    page.push_str("| Threads, on average, on all machines | Computing | In the kernel | Waiting for a core ");
    page.push_str("| Waiting for a disk | Asleep | Turns a second |\n|---|---|---|---|---|---|---|\n");
    for (kind, it) in rows.into_iter().chain([("the rest".into(), rest), ("all".into(), all)]) {
        let kernel = it.ran * it.kernel_ticks / (it.user_ticks + it.kernel_ticks).max(f64::MIN_POSITIVE);
        let (user, asleep, Spent { queued, on_disk, turns, .. }) =
            (it.ran - kernel, (it.lived - awake(&it)).max(0.0), it);
        writeln!(
            page,
            "| {kind} | {user:.2} | {kernel:.2} | {queued:.2} | {on_disk:.2} | {asleep:.1} | {turns:.0} |"
        )?;
    }
    Ok(())
}

fn machines(page: &mut String, mut shifts: Vec<(u16, &Shift)>) -> fmt::Result {
    page.push_str(
        "\n| Machine | Nodes' cores busy | Stolen | Waiting for a core | Hosts' packets/s | Hosts' Mbit/s ",
    );
    page.push_str(
        "| Mbit/s to other machines | Busiest kind of thread |\n|---|---|---|---|---|---|---|---|\n",
    );
    shifts.sort_by(|a, b| b.1.load.busy.total_cmp(&a.1.load.busy));
    let (count, busiest) = (shifts.len(), shifts.iter().take(BUSIEST_MACHINES).map(|it| ("", it)));
    let others = [("The median, ", &shifts[count / 2]), ("The least busy, ", &shifts[count - 1])];
    for (rank, (place, it)) in busiest.chain(others.into_iter().filter(|_| count > BUSIEST_MACHINES)) {
        let (kind, spent) = it
            .by_kind
            .iter()
            .filter(|it| !it.0.starts_with("lab"))
            .max_by(|a, b| a.1.ran.total_cmp(&b.1.ran))
            .unzip();
        writeln!(
            page,
            "| {rank}{place} | {:.0}% | {:.0}% | {:.2} | {:.0} | {:.1} | {:.1} | {}, {:.2} cores |",
            it.load.busy * 100.0,
            it.load.stolen * 100.0,
            it.by_kind.values().map(|it| it.queued).sum::<f64>() / it.seconds,
            it.sent.packets as f64 / it.seconds,
            it.sent.bytes as f64 * 8e-6 / it.seconds,
            it.sent.bytes_to_machines as f64 * 8e-6 / it.seconds,
            kind.map_or("none", String::as_str),
            spent.map_or(0.0, |spent| spent.ran / it.seconds),
        )?;
    }
    let sum = |of: fn(&Shift) -> f64| shifts.iter().map(|it| of(it.1)).sum::<f64>();
    writeln!(
        page,
        "\nOver {count} machines, the nodes' cores were {:.0}% busy, and the hosts sent {:.0} packets a second and {:.0} Mbit/s.",
        sum(|it| it.load.busy) * 100.0 / count as f64,
        sum(|it| it.sent.packets as f64 / it.seconds),
        sum(|it| it.sent.bytes as f64 * 8e-6 / it.seconds),
    )
}
