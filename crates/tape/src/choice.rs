//! Which of the reports on a slot a leader puts in its bundle.
//!
//! A proposal gives every clerk each **lone** row whole, which is one that under a third of the reports name. A false clerk
//! can make those up, and members can give them to an honest one, and a leader cannot tell the two apart. So it leaves out
//! a report that has many, but not if that would displace an order. See `journal/stuffed-reports.md`.

use std::cmp::Reverse;

use crate::bundle::count;
use crate::slot::{STUCK, Slot};
use crate::{Bench, Bundle, Report, Row, Sighting};

/// A report is stuffed if it has so many more lone rows than twice the median.
const LONE_SLACK: usize = 32;
/// The lone rows that a block's bundle takes on for the sake of orders. They are about what a link between clerks carries
/// in a slot.
const MOST_LONE_ROWS: usize = 4096;

type Seated<'a> = (usize, &'a Report);

/// None if there is no quorum without a stuffed report that no order needs, unless the leader `is_pressed`.
/// `report_on` gives a seat's report on a later slot.
pub(crate) fn choose<'a>(
    bench: &Bench,
    mut reports: Vec<Seated<'a>>,
    report_on: impl Fn(usize, Slot) -> Option<&'a Report>,
    is_pressed: bool,
) -> Option<Bundle> {
    reports.get(bench.quorum() - 1)?;
    let all = reports.clone();
    reports.sort_by_key(|it| it.1.sighting.slot);
    let by_slot = reports.chunk_by(|a, b| a.1.sighting.slot == b.1.sighting.slot);
    let lone = Vec::from_iter(by_slot.flat_map(|it| lone_rows(bench, it)));
    let mut ranked = Vec::from_iter(reports.into_iter().zip(lone));
    ranked.sort_by_key(|it| it.1.len());
    let usual = 2 * ranked[ranked.len() / 2].1.len() + LONE_SLACK;
    let stuffed = ranked.split_off(ranked.partition_point(|it| it.1.len() <= usual));
    let mut reports = Vec::from_iter(ranked.into_iter().map(|it| it.0));
    let spare = add_witnesses(bench, &mut reports, stuffed);
    let lacking = bench.quorum().saturating_sub(reports.len());
    if lacking > 0 && !is_pressed {
        return None;
    }
    reports.extend(spare.into_iter().take(lacking));
    drop_brakes(bench, &mut reports);
    reports.extend(step(bench, &reports, all, report_on));
    reports.sort_by_key(|it| it.0);
    Some(Bundle::of(&reports).without_spare_reports(bench))
}

/// Those of each of the `reports`, which are on one slot.
fn lone_rows<'a>(bench: &Bench, reports: &[Seated<'a>]) -> Vec<Vec<&'a Row>> {
    let lists = |it: &Seated<'a>| [&it.1.sighting.on_time[..], &it.1.sighting.late];
    let mut lone = count(reports.iter().flat_map(lists));
    lone.retain(|it| it.1 < bench.third());
    if lone.len() <= LONE_SLACK {
        lone.clear();
    }
    reports.iter().map(|it| lists(it).into_iter().flat_map(|it| shared(it, &lone)).collect()).collect()
}

/// Those of `rows` that are `counted` too. Both rise.
fn shared<'a>(rows: &'a [Row], counted: &[(&Row, usize)]) -> impl Iterator<Item = &'a Row> {
    let (rows, mut rest) =
        (if counted.is_empty() { &[] } else { rows }, counted.iter().map(|it| it.0).peekable());
    rows.iter().filter(move |row| {
        while rest.next_if(|it| it < row).is_some() {}
        rest.peek() == Some(row)
    })
}

/// The rows that are not on time by `reports`, and would be with the `others`, and how many votes each lacks.
fn needy<'a>(
    bench: &Bench,
    reports: &[Seated<'_>],
    others: impl Iterator<Item = &'a Report>,
) -> Vec<(&'a Row, usize)> {
    let plain = count(reports.iter().map(|it| &it.1.sighting.on_time[..]));
    let mut needy = count(others.map(|it| &it.sighting.on_time[..]));
    needy.retain_mut(|(row, votes)| {
        let had = plain.binary_search_by_key(row, |it| it.0).map_or(0, |at| plain[at].1);
        let lacked = bench.third().saturating_sub(had);
        (1..=std::mem::replace(votes, lacked)).contains(&lacked)
    });
    needy
}

/// A clerk whose report on an early slot is left out has no word on the later slot of the `chosen` either. If a row needs
/// that word, this is one of `all` that ends the block sooner.
fn step<'a>(
    bench: &Bench,
    chosen: &[Seated<'a>],
    all: Vec<Seated<'a>>,
    report_on: impl Fn(usize, Slot) -> Option<&'a Report>,
) -> Option<Seated<'a>> {
    let slot = chosen.iter().map(|it| it.1.sighting.slot).min()?;
    let early =
        all.into_iter().filter(|it| it.1.sighting.slot < slot && it.1.sighting.rows() <= MOST_LONE_ROWS);
    let muted = Some(Vec::from_iter(early.filter_map(|it| Some((it, report_on(it.0, slot)?)))))
        .filter(|it| !it.is_empty())?;
    let needy = needy(bench, chosen, muted.iter().map(|it| it.1));
    let needed = muted.into_iter().filter(|it| shared(&it.1.sighting.on_time, &needy).next().is_some());
    needed.map(|it| it.0).min_by_key(|it| it.1.sighting.rows())
}

/// Adds the `stuffed` reports without which a row would not be on time, and returns the others. They come with their lone
/// rows, the fewest first.
fn add_witnesses<'a>(
    bench: &Bench,
    reports: &mut Vec<Seated<'a>>,
    stuffed: Vec<(Seated<'a>, Vec<&Row>)>,
) -> Vec<Seated<'a>> {
    if stuffed.is_empty() {
        return Vec::new();
    }
    let mut needy = needy(bench, reports, stuffed.iter().map(|it| it.0.1));
    let (mut carried, mut spare) = (Vec::<&Row>::new(), Vec::new());
    for (report, mut lone) in stuffed {
        let helped = Vec::from_iter(shared(&report.1.sighting.on_time, &needy));
        lone.retain(|it| !helped.is_empty() && carried.binary_search(it).is_err());
        if helped.is_empty() || carried.len() + lone.len() > MOST_LONE_ROWS {
            spare.push(report);
            continue;
        }
        needy.retain_mut(|(row, lacked)| {
            *lacked -= usize::from(helped.binary_search(row).is_ok());
            *lacked > 0
        });
        carried.extend(lone);
        carried.sort();
        reports.push(report);
    }
    spare
}

/// A report for an early slot only cuts the block short if it is empty, or if too few clerks speak of that time for any
/// row to count. So it goes if the quorum can spare it.
fn drop_brakes(bench: &Bench, reports: &mut Vec<Seated<'_>>) {
    reports.sort_by_key(|it| Reverse(it.1.sighting.slot));
    let [latest, vouched] = [0, reports.len() - bench.third()].map(|at| reports[at].1.sighting.slot);
    let is_brake = |it: &Sighting| it.rows() == 0 && it.slot < latest || it.slot + STUCK < vouched;
    while reports.len() > bench.quorum() && reports.last().is_some_and(|it| is_brake(&it.1.sighting)) {
        reports.pop();
    }
}
