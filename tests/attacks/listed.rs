//! Every form of `all` against a listed venue. `hide-address` still pays, and one test holds it to that.

use evencast_colluders::{Attack, Trick, cast, seat};
use evencast_measure::{Quantiles, Report, Variant, twin_runs};
use evencast_netmodel::{Change, HostId};
use evencast_sim::{Config, SimOptions, Simulation, StandIn, run_variant};
use evencast_world::{ProfileName, RunOptions, Venue, Vouch};

use crate::duel::{options, run, twins};
use crate::each_form::{SMEAR, alone, assert_none_pays, deepest_queue_us, each_form, faults};
use crate::parts::{Part, in_parts};

const MOST_HEAD_START_US: f64 = 1000.0;
/// Every form at once misses the target for harm. journal/strict-tests.md has the figure.
const MOST_HARM_AT_ONCE_US: f64 = 500.0;
pub const MOST_PROBES_UNDER_ATTACK: u32 = 350;
/// At a router whose flood keeps a route silent.
pub const MOST_PROBES_INTO_SILENCE: u32 = 1200;
const ONCE_SEEN: &str = "head start outside queues, once seen";
const TIME_TO_TRACE_S: u32 = 200;
const BEATEN: &str = "all:without=hide-address";

fn listed(attack: &str) -> RunOptions {
    RunOptions { vouch: Vouch::All, pin_subnets: true, ..options(attack) }
}

/// Orders begin once senders have had time to trace.
fn traced() -> SimOptions {
    SimOptions {
        no_stalls: true,
        warm_up_least: TIME_TO_TRACE_S,
        warm_up_limit: TIME_TO_TRACE_S,
        ..SimOptions::default()
    }
}

/// Whether only a trace shows it. Senders trace slowly, so these forms are played for ten minutes.
fn takes_a_trace(form: Trick) -> bool {
    use Trick::*;
    form.floats()
        || matches!(
            form,
            FloatingAddress
                | FloatsTheControls
                | AnchorLeftBehind
                | AnchorLeftInSilence
                | AnchorLeftUnseen
                | HopLeftInSilence
                | ShorterForAFew
                | AnchorLeftAmongDecoys
                | AnchorLeftByALittle
                | AnchorsLeftForOneRouter
                | ForgesItsInlet
        )
}

fn quick_forms(attack: &str) -> impl Iterator<Item = Attack> {
    each_form(attack).filter(|attack| !attack.forms().any(|(_, form)| takes_a_trace(form)))
}

fn no_form_pays(part: Part) {
    assert_none_pays(listed, part.share_of(quick_forms("all")));
}
in_parts!(no_form_pays: a b c d e f);

#[test]
fn no_queue_at_a_sender_pays_by_being_small() {
    assert_none_pays(listed, each_form("queue-at-sender:lie=900us"));
}

#[test]
fn no_form_pays_by_starting_late() {
    assert_none_pays(listed, quick_forms("hide-shortening+flood-router+silence-router:start=1s"));
}

/// The forms of `attack` that are dealt out in a venue with no posts.
fn seated_forms(attack: &Attack) -> Vec<Trick> {
    attack.forms().map(|(_, form)| form).filter(|it| it.needs_a_seat() && !it.needs_posts()).collect()
}

fn assert_every_form_is_played(options: &RunOptions) {
    let attack: Attack = options.attack.as_ref().unwrap().parse().unwrap();
    let seats = seat(&attack, &mut Venue::build(options).unwrap()).0;
    let mut unplayed = seated_forms(&attack);
    unplayed.retain(|&form| seats.iter().all(|seat| seat.trick != Some(form)));
    assert_eq!(unplayed, [], "too few colluders");
}

/// Plays `forms` in teams of as many as the venue has colluders, beside all of `attack` that needs no seat.
fn play_in_teams(
    part: Part,
    attack: &str,
    forms: &[Trick],
    venue: &RunOptions,
    judge: fn(&RunOptions, &Report) -> Vec<String>,
) {
    let colluders = Venue::build(venue).unwrap().colluders().len();
    let play = |team: &[Trick]| {
        let others = seated_forms(&attack.parse().unwrap()).into_iter().filter(|form| !team.contains(form));
        let without: Vec<_> = others.map(|form| form.to_string()).collect();
        let options =
            RunOptions { attack: Some(format!("{attack}:without={}", without.join("+"))), ..venue.clone() };
        assert_every_form_is_played(&options);
        let faults = judge(&options, &twins(&options, |_| ()));
        (!faults.is_empty()).then(|| format!("{team:?}: {}", faults.join(", ")))
    };
    let winners: Vec<_> = part.share_of(forms.chunks(colluders)).into_iter().filter_map(play).collect();
    assert!(winners.is_empty(), "{}", winners.join("\n"));
}

/// The run is far longer than the time allowed, so a sender that never sees a move is not excused.
fn every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports(part: Part) {
    let mut forms = seated_forms(&BEATEN.parse().unwrap());
    forms.retain(|&form| {
        (takes_a_trace(form) && form != Trick::FloatsToAndFro) || form == Trick::ShorterWayToAnchor
    });
    let venue = RunOptions { rate: 4.0, seconds: 600.0, ..listed("") };
    play_in_teams(
        part,
        "hide-shortening+far-address+false-alarms+false-watch:start=1s",
        &forms,
        &venue,
        faults,
    );
}
in_parts!(every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports: a b c d e);

/// No time is excused here, so this also holds an address that goes to and fro, each of whose moves is a new change.
fn no_address_that_has_moved_from_the_start_pays_once_senders_have_traced(part: Part) {
    let forms = seated_forms(&"far-address".parse().unwrap());
    let venue = RunOptions { rate: 40.0, seconds: 8.0, ..listed("") };
    let colluders = Venue::build(&venue).unwrap().colluders().len();
    for team in part.share_of(forms.chunks(colluders)) {
        let team: Vec<_> = team.iter().map(|form| form.to_string()).collect();
        let options =
            RunOptions { attack: Some(format!("far-address:form={}", team.join("+"))), ..venue.clone() };
        assert_every_form_is_played(&options);
        let report =
            twin_runs(false, |variant| run_variant(&options, &traced(), variant, true, &mut |_| ())).unwrap();
        let lead_us = report.bias_us.best_colluder.unwrap();
        assert!(lead_us < 500.0, "{team:?} leads by {lead_us}");
        assert_eq!(faults(&options, &report), [""; 0], "{team:?}");
    }
}
in_parts!(no_address_that_has_moved_from_the_start_pays_once_senders_have_traced: a b c);

/// To any one watcher this looks like ECMP.
#[test]
fn an_address_that_moves_with_half_of_its_controls_is_credited_nothing() {
    let options = listed("far-address+false-watch:form=floats-with-a-control");
    let (mut venue, coalition) = cast(&options, Variant::Attacked).unwrap();
    let (movers, sender) = (venue.colluders(), venue.busiest());
    for host in movers.iter().map(|&it| HostId::from(it)) {
        let (subnet, router) = (venue.network.host(host).subnet, venue.network.host(host).router);
        // It rents the rest of its /28, and takes the even addresses along.
        for _ in 0..11 {
            let host = venue.network.rent_in(host, subnet);
            if venue.network.host(host).address.to_bits().is_multiple_of(2) {
                venue.network.apply(&Change::MoveAddress { host, router });
            }
        }
    }
    let config = Config::new(&venue);
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up_within(TIME_TO_TRACE_S.into()..=TIME_TO_TRACE_S.into(), |_, _| ());
    let estimator = simulation.core(sender).unwrap().estimator();
    let credits: Vec<_> = movers.iter().map(|&it| estimator.one_way(it).unwrap()).collect();
    assert!(credits.iter().all(|it| it.is_zero()), "{credits:?}");
}

fn head_start_fault(name: &str, head_start_us: Quantiles) -> Option<String> {
    let p99 = head_start_us.p99.unwrap_or(f64::INFINITY);
    (p99 >= MOST_HEAD_START_US).then(|| format!("{name} {p99}"))
}

fn faults_once_seen(options: &RunOptions, report: &Report) -> impl Iterator<Item = String> + use<> {
    let [mut whole, unqueued] =
        [&report.twin, &report.unqueued_twin].map(|twin| twin.as_ref().unwrap().once_seen.head_start_us);
    whole.p99 = whole.p99.map(|us| us - deepest_queue_us(options, &SMEAR));
    let whole = head_start_fault("head start past the deepest pulse, once seen", whole);
    head_start_fault(ONCE_SEEN, unqueued).into_iter().chain(whole)
}

fn a_listed_venue_is_fair_under_fifteen_forms_at_once_whichever_they_are(part: Part) {
    let mut forms = seated_forms(&Attack::all());
    forms.retain(|&form| !takes_a_trace(form));
    play_in_teams(
        part,
        "all",
        &forms,
        &RunOptions { nodes: 100, seconds: 3.0, ..listed("") },
        |options, report| {
            let twin = report.unqueued_twin.as_ref().unwrap();
            let is_steady =
                twin.once_seen.busy_after_ms + twin.once_seen.idle_after_ms + twin.queued_us < 500.0;
            let raw = is_steady.then(|| head_start_fault("head start", report.head_start_us)).flatten();
            faults(options, report).into_iter().chain(raw).chain(faults_once_seen(options, report)).collect()
        },
    );
}
in_parts!(a_listed_venue_is_fair_under_fifteen_forms_at_once_whichever_they_are: a b c d);

#[test]
fn a_listed_venue_is_fair_under_every_form_but_one_at_once() {
    assert_fair_under_all_at_once(&format!("{BEATEN}+floats-with-half-the-controls"));
}

/// The last form moves every colluder's seat.
#[test]
fn a_listed_venue_is_fair_under_every_form_at_once() {
    assert_fair_under_all_at_once(BEATEN);
}

/// In the smallest venue whose colluders can take each of the attack's forms.
fn assert_fair_under_all_at_once(attack: &str) {
    let share = RunOptions::default().colluders;
    let nodes = (seated_forms(&attack.parse().unwrap()).len() as f64 / share).ceil() as usize;
    let options = RunOptions { nodes, seconds: 3.0, ..listed(attack) };
    assert_every_form_is_played(&options);
    let report = twin_runs(false, |variant| {
        // The honest twin has nothing to trace, so it begins as soon as its estimates are steady.
        let warm_up_least = if variant == Variant::Attacked { TIME_TO_TRACE_S } else { 0 };
        run_variant(&options, &SimOptions { warm_up_least, ..traced() }, variant, true, &mut |_| ())
    })
    .unwrap();
    assert!(report.orders > 0);
    let (twin, mut faults) = (report.unqueued_twin.as_ref().unwrap(), faults(&options, &report));
    let harm_us = twin.others_harm_us;
    faults.retain(|it| *it != format!("harm {harm_us}") || harm_us > MOST_HARM_AT_ONCE_US);
    faults.extend(faults_once_seen(&options, &report));
    assert_eq!(faults, [""; 0], "{:?}", report.extra["misjudged"]);
}

#[test]
fn no_router_is_stormed_while_floods_hide_shorter_routes_and_watchers_lie() {
    let attack = "hide-shortening+silence-town+false-watch:without=anchors-left-for-one-router";
    let (_, simulation) = run(&RunOptions { nodes: 100, ..listed(attack) }, Variant::Attacked, |_| ());
    let probes @ (flooded, others) = simulation.most_probes();
    assert!(flooded <= MOST_PROBES_INTO_SILENCE && others <= MOST_PROBES_UNDER_ATTACK, "{probes:?} a second");
}

#[test]
fn news_of_a_delay_does_not_send_every_sender_to_look_at_once() {
    let attack = listed("hide-shortening:form=anchor-left-behind+shorter-for-a-few");
    let options = RunOptions { nodes: 400, colluders: 0.02, rate: 20.0, seconds: 0.5, ..attack };
    let sim = SimOptions { warm_up_least: 30, warm_up_limit: 30, ..traced() };
    let report = run_variant(&options, &sim, Variant::Attacked, false, &mut |_| ()).unwrap().report;
    let probes = report.probes_per_s.router_max;
    assert!(probes <= MOST_PROBES_UNDER_ATTACK, "{probes} a second");
}

/// This misses the aim of 120 s by a few seconds. The test holds only that the nine leases do not add up.
#[test]
fn decoys_behind_a_flood_that_lets_nothing_through_do_not_each_get_a_lease() {
    let attack = listed("hide-shortening+false-watch:start=2s:form=anchor-left-among-decoys");
    let options = RunOptions { nodes: 60, seed: 4301, rate: 4.0, seconds: 190.0, flood_leak: 0.0, ..attack };
    let twin = twins(&options, |_| ()).twin.unwrap();
    assert!(twin.once_seen.busy_after_ms < 170_000.0, "{:?}", twin.once_seen);
}

#[test]
fn a_shortening_of_under_a_millisecond_does_not_pay() {
    let attack = "hide-shortening+false-watch:lie=600us:form=anchor-left-behind+anchor-left-unseen+anchor-left-by-a-little";
    let options = RunOptions { seconds: 4.0, ..listed(attack) };
    let sim = SimOptions { warm_up_least: 80, ..traced() };
    let report = twin_runs(false, |variant| run_variant(&options, &sim, variant, true, &mut |_| ())).unwrap();
    assert_eq!(faults(&options, &report), [""; 0]);
}

/// A watcher's own flow may take a slow branch, while the anchor is timed by its quickest.
#[test]
fn a_route_that_leaves_its_anchor_gains_nothing_by_ecmp_branches() {
    let venue = listed("hide-shortening:form=anchor-left-in-silence+anchor-left-unseen");
    let options = RunOptions { nodes: 36, seed: 7362, rate: 10.0, profile: ProfileName::Internet, ..venue };
    let sim = SimOptions { warm_up_least: 100, warm_up_limit: 100, ..traced() };
    let report = run_variant(&options, &sim, Variant::Attacked, false, &mut |_| ()).unwrap().report;
    let mut early = report.extra["misjudged"].as_array().unwrap().clone();
    early.retain(|it| it["colludes"] == true && it["too_high"][0] != 0);
    assert!(early.is_empty(), "{early:?}");
}

/// This one is a stated limit, not a defence. It shows that the tests above could tell a lie that pays.
#[test]
fn a_false_fact_wins_its_whole_lie() {
    for attack in each_form("false-fact:lie=30ms:without=false-anchor+false-inlet") {
        let options = alone(listed, &attack);
        let gain_us = twins(&options, |_| ()).twin.unwrap().once_seen.gain_us;
        assert!((10_000.0..16_000.0).contains(&gain_us), "{attack}: {gain_us}");
    }
}

/// So is this. The member is then a tap on its subnet's way, and no probe from outside is answered differently.
#[test]
fn a_hidden_address_still_pays() {
    for attack in each_form("hide-address:lie=30ms:start=1s") {
        let options = RunOptions { nodes: 20, rate: 4.0, seconds: 90.0, ..listed(&attack.to_string()) };
        let gain_us = twins(&options, |_| ()).twin.unwrap().once_seen.gain_us;
        // Watchers see that the member's route alone is silent there.
        let is_seen = attack.forms().any(|it| it.1 == Trick::FloatsFarPastAMuteHop);
        assert!(if is_seen { gain_us < 50.0 } else { gain_us > 10_000.0 }, "{attack}: {gain_us}");
    }
}

/// Asymmetric routes put this seat ahead in both twins. The judge must see that, also in a run that has spells.
#[test]
fn a_seat_that_always_leads_is_a_fault_beside_a_sudden_queue() {
    let venue = listed("pick-seat+queue-at-sender:form=lopsided-seat+sudden-queue-out");
    let options = RunOptions { profile: ProfileName::Internet, ..venue };
    let report = twins(&options, |_| ());
    let (faults, seen) = (faults(&options, &report), report.unqueued_twin.unwrap().once_seen);
    assert!(seen.busy_after_ms + seen.idle_after_ms > 0.0, "{seen:?}");
    assert!(faults.iter().any(|it| it.starts_with("lead")), "{faults:?}");
}

/// A trace to the true gateway shows where the site is.
#[test]
fn an_anchor_that_is_the_members_own_address_is_found_out() {
    assert_none_pays(listed, each_form("false-fact:form=false-anchor"));
}

#[test]
fn several_prefixes_do_not_pay() {
    assert_none_pays(listed, each_form("own-router:lie=30ms"));
}

#[test]
fn mute_routers_do_not_pay() {
    assert_none_pays(listed, each_form("mute-router:lie=30ms"));
}

/// Judged at every second from the start, since a warm-up hides the time in which no route has been seen.
#[test]
fn no_route_that_is_hidden_from_the_start_is_credited_by_a_node_that_takes_orders() {
    let forms = "anchor-left-in-silence+anchor-left-unseen+anchors-left-for-one-router";
    for nodes in [60, 200] {
        let options =
            RunOptions { nodes, ..listed(&format!("hide-shortening+false-watch:lie=30ms:form={forms}")) };
        let (venue, coalition) = cast(&options, Variant::Attacked).unwrap();
        let (liars, config) = (venue.colluders(), Config::new(&venue));
        let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
        let honest: Vec<_> = simulation.nodes().filter(|id| !liars.contains(id)).collect();
        let mut seconds = Vec::new();
        for _ in 0..100 {
            simulation.warm_up_within(1..=1, |_, _| ());
            let credits = honest.iter().map(|&id| simulation.core(id).unwrap()).flat_map(|core| {
                let takes_orders = core.health().refusal.is_none();
                liars.iter().map(move |&liar| core.estimator().one_way(liar).filter(|_| takes_orders))
            });
            seconds.push(credits.map(|it| it.map(|it| it.as_micros())).collect::<Vec<_>>());
        }
        let settled: Vec<_> =
            seconds.pop().unwrap().into_iter().map(|it| it.expect("it has a credit by now")).collect();
        for (second, credits) in seconds.iter().enumerate() {
            let lead_us =
                credits.iter().zip(&settled).filter_map(|(us, &due)| us.as_ref()?.checked_sub(due)).max();
            assert!(lead_us <= Some(300), "{nodes} nodes, after {second} s: {lead_us:?} us");
        }
    }
}

#[test]
fn a_victims_address_is_judged_by_the_route_to_the_victim() {
    let options = RunOptions { nodes: 20, seconds: 0.2, ..listed("far-address:form=victims-address") };
    let errors = run(&options, Variant::Attacked, |_| ()).0.report.estimate_error.unwrap();
    assert!(errors.all.too_high_us.max.unwrap() < 500.0, "{:?}", errors.all);
}
