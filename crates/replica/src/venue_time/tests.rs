use super::*;

const MS: i64 = 1_000_000;

/// Each clerk is (its clock's error, the delay to it, the delay back), in ms. Member 0 is a clerk if it is listed.
fn offset_ms(own_error_ms: i64, is_clerk: bool, others: &[(i64, i64, i64)]) -> i64 {
    offset_ms_beside(0, own_error_ms, is_clerk, others)
}

fn offset_ms_beside(silent: usize, own_error_ms: i64, is_clerk: bool, others: &[(i64, i64, i64)]) -> i64 {
    let mono = |ms: i64| Instant::from_nanos(((10_000 + ms) * MS) as u64);
    let wall = |ms: i64| WallTime::from_nanos(((1_800_000_000_000 + ms) * MS) as u64);
    let mut time = VenueTime::default();
    for (&(error, out, back), id) in others.iter().zip(1..) {
        let (asked, there) = (mono(0).as_nanos(), wall(out + error).as_nanos());
        let now = Now { mono: mono(out + back), wall: wall(out + back + own_error_ms) };
        time.handle_note(
            now,
            NodeId(id),
            Note::Time { asked, arrived: there, answered: there, offsets: Offsets::default() },
        );
    }
    let clerks: Vec<_> = (u16::from(!is_clerk)..=(others.len() + silent) as u16).map(NodeId).collect();
    let now = Now { mono: mono(400), wall: wall(400 + own_error_ms) };
    (time.review(now, NodeId(0), &clerks, WallTime::ZERO).offset_ns as f64 / MS as f64).round() as i64
}

#[test]
fn a_right_clock_is_kept_however_lopsided_the_routes() {
    assert_eq!(offset_ms(0, false, &[(0, 10, 90), (0, 20, 150), (0, 5, 60), (0, 70, 140)]), 0);
}

#[test]
fn a_wrong_clock_is_set_by_the_clerks() {
    let clerks = [(0, 1, 1), (0, 2, 2), (0, 80, 80), (0, 150, 150)];
    assert_eq!([-3_600_000, -20, 20].map(|error| offset_ms(error, false, &clerks)), [3_600_000, 20, -20]);
    assert_eq!(offset_ms(5_000, true, &[(0, 1, 1), (0, 1, 1)]), -5_000);
}

/// Clerks with different times name a batch in different slots, so the tape needs them to agree.
#[test]
fn three_fast_clocks_of_seven_yield_unless_two_right_ones_are_down() {
    const FAST: i64 = 3_600_000;
    let clerks = [FAST, FAST, FAST, 0, 0, 0, 0].map(|error| (error, 1, 1));
    for (down, time) in [(0, 0), (2, FAST)] {
        let times = [0, FAST].map(|own| own + offset_ms_beside(down, own, false, &clerks[..7 - down]));
        assert_eq!(times, [time; 2]);
    }
}

#[test]
#[should_panic(expected = "limit 83.12")]
fn three_fast_clocks_of_seven_yield_to_two_right_ones() {
    assert_eq!(offset_ms_beside(2, 0, false, &[900, 900, 900, 0, 0].map(|it| (it, 1, 1))), 0, "limit 83.12");
}

/// The two members get the very same answers, at the same times by their own clocks.
#[test]
#[should_panic(expected = "limit 83.7")]
fn a_slow_clock_is_told_from_a_lopsided_route() {
    assert_eq!(offset_ms(0, false, &[(0, 60, 20); 4]), 0);
    assert_eq!(offset_ms(-20, false, &[(0, 40, 40); 4]), 20, "limit 83.7");
}

#[test]
fn a_minority_of_clerks_moves_no_clock() {
    for lie in [-9_000, -40, 40, 9_000] {
        assert_eq!(offset_ms(0, false, &[(lie, 0, 0), (0, 50, 50), (0, 80, 80), (0, 150, 150)]), 0);
        assert_eq!(offset_ms(0, true, &[(lie, 1, 1), (0, 1, 1)]), 0);
        assert_eq!(offset_ms(0, true, &[(lie, 1, 1)]), 0);
    }
}

#[test]
fn two_clerks_of_four_whose_clocks_are_fast_yield_to_the_other_two() {
    let (right, fast) = ((0, 1, 1), (1000, 1, 1));
    assert_eq!(offset_ms(0, true, &[right, fast, fast]), 0);
    assert_eq!(offset_ms(1000, true, &[right, right, fast]), -1000);
    assert_eq!(offset_ms(1000, false, &[right, right, fast, fast]), -1000);
}

const TURN_MS: i64 = 50;
const HOUR_MS: i64 = 3_600_000;

/// Some clerks and one more member, who ask each other the time, and a tape that follows the first one's.
struct Venue {
    ms: i64,
    clerks: Vec<NodeId>,
    /// They are asked too, but are not in office yet.
    named: Vec<NodeId>,
    /// Each one's time, and how far its host's clock is ahead, in ms.
    nodes: Vec<(VenueTime, i64)>,
    tape_end: WallTime,
    /// How long a question takes to each clerk. Every answer takes 2 ms.
    out_ms: Vec<i64>,
    /// How fast each host's raw clock is, in ppm, and what it has gained, in ns.
    raw: Vec<(i64, i64)>,
    parts: u32,
    member_asks: usize,
}

impl Venue {
    fn new(clerks: usize, error_ms: i64) -> Self {
        let mut venue = Self::unstarted(clerks, error_ms);
        venue.run(2000);
        venue
    }

    fn unstarted(clerks: usize, error_ms: i64) -> Self {
        let raw = vec![(0, 0); clerks + 1];
        let nodes = (0..=clerks).map(|_| (VenueTime::default(), error_ms)).collect();
        let (out_ms, clerks) = (vec![40; clerks], (0..clerks as u16).map(NodeId).collect());
        Self {
            ms: 1000,
            clerks,
            named: Vec::new(),
            nodes,
            tape_end: WallTime::ZERO,
            out_ms,
            raw,
            parts: 1,
            member_asks: 0,
        }
    }

    fn host(&self, node: usize, later_ms: i64) -> Now {
        let ns = ((self.ms + later_ms) * MS) as u64;
        let (ppm, gained_ns) = self.raw[node];
        let mono = Instant::from_nanos(ns.saturating_add_signed(gained_ns + ppm * later_ms));
        let right = Now { mono, wall: WallTime::from_nanos(18 * 10u64.pow(17) + ns) };
        right.shifted(self.nodes[node].1 * MS)
    }

    fn time(&self, node: usize, later_ms: i64) -> Now {
        let host = self.host(node, later_ms);
        self.nodes[node].0.setting.map_or(host, |it| it.time(host))
    }

    fn run(&mut self, ms: i64) {
        for _ in 0..ms / TURN_MS {
            for node in 0..self.nodes.len() {
                let (host, me) = (self.host(node, 0), NodeId(node as u16));
                self.nodes[node].0.review(host, me, &self.clerks, self.tape_end);
                let asked = [&self.clerks[..], &self.named].concat();
                for clerk in self.nodes[node].0.poll_asks(host.mono, me, &asked, self.parts) {
                    self.member_asks += usize::from(node == self.clerks.len());
                    let out_ms = self.out_ms[clerk.index()];
                    let (there, back) = (self.host(clerk.index(), out_ms), self.time(node, out_ms + 2));
                    let answer = self.nodes[clerk.index()].0.answer(there, there.mono, host.mono.as_nanos());
                    self.nodes[node].0.handle_note(back, clerk, answer);
                }
            }
            self.tape_end = self.tape_end.max(self.time(0, -100).wall);
            self.pass(TURN_MS);
        }
    }

    fn pass(&mut self, ms: i64) {
        self.ms += ms;
        self.raw.iter_mut().for_each(|it| it.1 += it.0 * ms);
    }

    fn saved(&self, node: usize) -> ClockSetting {
        self.nodes[node].0.setting.and_then(ClockSetting::backed).unwrap()
    }

    fn set_all(&mut self, error_ms: i64) {
        self.nodes.iter_mut().for_each(|it| it.1 = error_ms);
    }

    /// How far the one time that they all have is ahead of the true time.
    #[track_caller]
    fn ahead_ms(&self) -> i64 {
        let ahead_ns =
            |node| self.time(node, 0).wall.nanos_after(self.host(node, 0).wall) + self.nodes[node].1 * MS;
        let all_ns: Vec<_> = (0..self.nodes.len()).map(ahead_ns).collect();
        assert!(all_ns.iter().all(|ns| (ns - all_ns[0]).abs() < MS / 4), "they differ: {all_ns:?}");
        assert!(self.time(0, 0).wall > self.tape_end, "every order would be late");
        (all_ns[0] as f64 / MS as f64).round() as i64
    }
}

#[test]
fn a_step_of_one_hosts_clock_never_shows_in_its_time() {
    for (node, step_ms) in [(1, 900), (1, -900), (1, HOUR_MS), (1, -HOUR_MS), (4, 900), (4, -HOUR_MS)] {
        let mut venue = Venue::new(4, 0);
        for error_ms in [step_ms, 0] {
            venue.nodes[node].1 = error_ms;
            for _ in 0..200 {
                assert_eq!(venue.ahead_ms(), 0);
                venue.run(TURN_MS);
            }
        }
    }
}

#[test]
fn deadlines_follow_a_step_ahead_at_once() {
    let mut venue = Venue::new(4, 0);
    let (before, setting) = (venue.time(1, 0), venue.nodes[1].0.setting.unwrap());
    for (step_ms, counted_ms) in [(9000, 9000), (-9000, 0)] {
        venue.nodes[1].1 = step_ms;
        assert_eq!(setting.latest_time(venue.host(1, 0)), before.shifted(counted_ms * MS));
    }
}

#[test]
fn everyone_follows_clocks_that_are_all_set_forward() {
    let mut venue = Venue::new(4, -120_000);
    venue.set_all(0);
    venue.run(500);
    assert_eq!(venue.ahead_ms(), 0);
}

#[test]
fn the_time_goes_on_when_fast_clocks_are_set_right_one_by_one_and_then_fades_back_to_theirs() {
    for clerks in [1, 2, 3, 4, 7] {
        let mut venue = Venue::new(clerks, 3000);
        for node in (0..=clerks).rev() {
            venue.nodes[node].1 = 0;
            venue.run(60_000);
        }
        let ahead_ms = venue.ahead_ms();
        assert!((2500..3000).contains(&ahead_ms), "{ahead_ms} with {clerks}");
        venue.run(1_000_000);
        assert!((ahead_ms - venue.ahead_ms() - 1000).abs() < 20, "{} with {clerks}", venue.ahead_ms());
        venue.run(2_000_000);
        assert!(venue.nodes.iter().all(|it| it.0.setting.unwrap().offset_ns == 0 && it.0.lead_ns == 0));
    }
}

/// 181.10. The old clerks' clocks have been set right, or are still fast.
#[test]
fn the_time_goes_on_when_other_clerks_take_office() {
    for (ahead_ms, old_error_ms) in [(900, 0), (300, 0), (900, 900)] {
        let mut venue = Venue::unstarted(8, ahead_ms);
        let next = venue.clerks.split_off(4);
        venue.out_ms.fill(2);
        venue.run(3000);
        (0..9).for_each(|node| venue.nodes[node].1 = if node < 4 { old_error_ms } else { 0 });
        venue.run(8000);
        venue.named = next;
        venue.run(1000);
        venue.clerks = std::mem::take(&mut venue.named);
        for _ in 0..200 {
            venue.run(TURN_MS);
            for node in 0..9 {
                let ahead_ns = venue.time(node, 0).wall.nanos_after(venue.host(8, 0).wall);
                assert!((ahead_ms - 25..ahead_ms + 5).contains(&(ahead_ns / MS)), "{ahead_ns} ns at {node}");
            }
        }
    }
}

#[test]
fn it_goes_on_when_the_clerks_lose_their_leads_one_by_one() {
    let mut venue = Venue::new(4, 900);
    venue.set_all(0);
    for node in 0..4 {
        venue.run(8000);
        venue.nodes[node].0 = VenueTime::default();
    }
    venue.run(8000);
    assert!((850..900).contains(&venue.ahead_ms()), "{}", venue.ahead_ms());
}

#[test]
fn clerks_that_start_behind_the_tape_go_on_from_its_end() {
    let mut venue = Venue::new(4, HOUR_MS);
    venue.set_all(0);
    venue.nodes.iter_mut().for_each(|it| it.0 = VenueTime::default());
    venue.run(5000);
    assert!((HOUR_MS - 500..HOUR_MS).contains(&venue.ahead_ms()));
}

/// Clocks that were an hour fast are set right before so many clerks of four stop for a minute, or else meanwhile.
fn counts_a_stop(clerks: usize, is_same_boot: bool, is_set_first: bool) -> bool {
    let mut venue = Venue::new(4, HOUR_MS);
    venue.set_all(if is_set_first { 0 } else { HOUR_MS });
    venue.run(5000);
    venue.ms += 60_000;
    venue.set_all(0);
    for node in 0..clerks {
        let saved = venue.saved(node);
        venue.nodes[node].0 = VenueTime::resume(venue.host(node, 0), saved, is_same_boot);
    }
    venue.run(9000);
    (HOUR_MS - 100..HOUR_MS).contains(&venue.ahead_ms())
}

/// 86.2.
#[test]
fn the_time_counts_a_stop_of_any_clerks_whose_clocks_were_fast() {
    assert!(counts_a_stop(3, false, true) && counts_a_stop(4, false, true));
    assert!(counts_a_stop(4, true, true) && counts_a_stop(4, true, false));
}

#[test]
#[should_panic(expected = "limit 38.1")]
fn the_time_counts_a_reboot_in_which_the_clocks_are_set_back() {
    assert!(counts_a_stop(4, false, false), "limit 38.1");
}

/// 98.1.
#[test]
fn a_reboot_that_mends_slow_clocks_leaves_no_lead() {
    let mut venue = Venue::new(1, 0);
    venue.set_all(-HOUR_MS);
    venue.run(1000);
    venue.set_all(-5000);
    assert_eq!(VenueTime::resume(venue.host(0, 0), venue.nodes[0].0.setting.unwrap(), false).lead_ns, 0);
}

#[test]
fn the_drift_of_a_long_stop_begins_no_lead() {
    let mut venue = Venue::new(1, 0);
    venue.ms += 48 * HOUR_MS;
    venue.set_all(-48 * HOUR_MS / 2000);
    assert_eq!(VenueTime::resume(venue.host(0, 0), venue.nodes[0].0.setting.unwrap(), true).lead_ns, 0);
}

#[test]
fn a_notices_delay_is_the_way_out_whatever_the_clocks_say() {
    let mut venue = Venue::new(4, 0);
    (venue.nodes[2].1, venue.nodes[4].1, venue.out_ms) = (-700, HOUR_MS, vec![1, 1, 45, 45]);
    venue.run(9000);
    assert_eq!(venue.nodes[4].0.notice_delay(&venue.clerks).as_millis(), 45);
}

#[test]
fn under_a_third_of_the_clerks_cannot_lengthen_a_notices_delay() {
    let mut venue = Venue::new(7, 0);
    venue.out_ms = vec![5, 47, 9, 47, 7, 3, 1];
    venue.run(9000);
    assert_eq!(venue.nodes[7].0.notice_delay(&venue.clerks).as_millis(), 9);
}

/// 86.1. chrony slews by 4 ms a turn. An answer can pass an order once two members' times are 25 ms apart.
#[test]
fn a_member_keeps_the_clerks_time_while_their_clocks_are_stepped_or_slewed_back() {
    for (clerks, by_ms) in [(1, 900), (4, 900), (7, 900), (1, 4), (4, 4), (7, 4)] {
        let mut venue = Venue::new(clerks, 900);
        for turn in 0..600 {
            venue.nodes[..clerks].iter_mut().for_each(|it| it.1 = (it.1 - by_ms).max(0));
            venue.run(TURN_MS);
            let apart_ns = venue.time(clerks, 0).wall.nanos_after(venue.time(0, 0).wall);
            assert!(apart_ns.abs() < 10 * MS, "{apart_ns} ns in turn {turn}, with {clerks} by {by_ms} ms");
        }
    }
}

/// 98.3.
#[test]
fn two_clerks_whose_clocks_are_fast_in_turn_keep_the_right_time() {
    let mut venue = Venue::new(2, 0);
    for (clerk, error_ms) in [(0, HOUR_MS), (0, 0), (1, HOUR_MS), (1, 0)] {
        venue.nodes[clerk].1 = error_ms;
        for _ in 0..40 {
            venue.run(TURN_MS);
            assert_eq!(venue.ahead_ms(), 0);
        }
    }
}

#[test]
fn one_of_two_clerks_that_starts_with_a_fast_clock_keeps_no_lead() {
    let mut venue = Venue::new(2, 0);
    venue.nodes[1] = (VenueTime::default(), HOUR_MS);
    venue.run(2000);
    venue.set_all(0);
    venue.run(TURN_MS);
    assert_eq!(venue.ahead_ms(), 0);
}

/// 110.3.
#[test]
fn nor_does_it_if_it_restarts_before_it_has_saved_the_step() {
    let mut venue = Venue::new(2, 0);
    venue.nodes[1] = (VenueTime::default(), 24 * HOUR_MS);
    venue.run(2000);
    let saved = venue.saved(1);
    venue.nodes[1] = (VenueTime::resume(saved.read.shifted(-24 * HOUR_MS * MS), saved, true), 0);
    venue.nodes[0].1 = HOUR_MS;
    venue.run(6000);
    venue.set_all(0);
    venue.run(8000);
    assert_eq!(venue.ahead_ms(), 0);
}

#[test]
fn nor_if_its_clock_is_set_right_while_it_is_stopped() {
    let mut venue = Venue::new(2, 0);
    venue.nodes[1] = (VenueTime::default(), 24 * HOUR_MS);
    venue.run(TURN_MS);
    assert!(venue.nodes[1].0.setting.unwrap().backed().is_none());
    venue.run(2000);
    let saved = venue.saved(1);
    venue.pass(60_000);
    venue.set_all(0);
    assert_eq!(VenueTime::resume(venue.host(1, 0), saved, true).lead_ns, 0);
}

/// 123.1. The kernel lets a time daemon correct an oscillator by up to a tenth.
#[test]
fn right_clocks_are_followed_however_wrong_the_raw_clocks_rate() {
    for ppm in [-100_000, -40_000, -2000, 2000, 3000, 40_000, 100_000] {
        for (clerks, wrong) in [(1, 0..1), (2, 0..1), (4, 0..1), (4, 0..4), (4, 0..5), (4, 4..5)] {
            let mut venue = Venue::unstarted(clerks, 0);
            wrong.for_each(|node| venue.raw[node].0 = ppm);
            for _ in 0..600 {
                venue.run(TURN_MS);
                assert_eq!(venue.ahead_ms(), 0, "{ppm} ppm, with {clerks} clerks");
            }
        }
    }
}

#[test]
fn raw_clocks_that_turn_fast_put_the_time_ahead_by_a_second_at_most_and_not_for_good() {
    let mut venue = Venue::new(4, 0);
    for spell in 0..21 {
        venue.raw[..4].iter_mut().for_each(|it| it.0 = if spell % 2 == 0 { 40_000 } else { 0 });
        venue.run(20_000);
        assert!(venue.nodes[0].0.lead() <= Duration::from_secs(1), "{:?}", venue.nodes[0].0.lead());
    }
    venue.run(1_100_000);
    assert_eq!(venue.ahead_ms(), 0);
}

/// An answer can pass an order once two members' times are 25 ms apart.
#[test]
fn a_member_follows_a_slew_that_outlasts_the_clerks_lead() {
    let mut venue = Venue::new(4, 3000);
    venue.out_ms.fill(2);
    for turn in 0..1000 {
        venue.nodes[..4].iter_mut().for_each(|it| it.1 = (it.1 - 4).max(0));
        venue.run(TURN_MS);
        let apart_ns = venue.time(4, 0).wall.nanos_after(venue.time(0, 0).wall);
        assert!(apart_ns.abs() < 25 * MS, "{apart_ns} ns in turn {turn}");
    }
}

#[test]
fn a_fast_raw_clock_begins_no_lead_during_a_stall_or_a_stop() {
    for restarts in [false, true] {
        let mut venue = Venue::unstarted(1, 0);
        venue.raw[0].0 = 40_000;
        venue.run(5000);
        venue.pass(HOUR_MS);
        if restarts {
            venue.nodes[0].0 = VenueTime::resume(venue.host(0, 0), venue.saved(0), true);
        }
        venue.run(5000);
        assert_eq!(venue.ahead_ms(), 0);
    }
}

/// 123.3.
#[test]
fn a_queue_one_way_never_makes_a_clock_worse() {
    assert_eq!(offset_ms(-3, false, &[(0, 61, 1); 4]), 4);
    assert_eq!(offset_ms(3, false, &[(0, 1, 61); 4]), -4);
}

#[test]
fn nor_the_time_of_a_member_whose_own_clock_is_far_off() {
    let mut venue = Venue::new(4, 0);
    (venue.nodes[4].1, venue.out_ms) = (-HOUR_MS, vec![2; 4]);
    venue.run(9000);
    venue.out_ms.fill(62);
    venue.nodes[..4].iter_mut().for_each(|it| it.1 = 8);
    venue.run(9000);
    let apart_ns = venue.time(4, 0).wall.nanos_after(venue.time(0, 0).wall);
    assert!(apart_ns.abs() < 8 * MS, "{apart_ns} ns");
}

/// 123.6. Its own traders go by its time.
#[test]
fn the_time_of_a_lone_node_does_not_fall_either() {
    let mut venue = Venue::unstarted(1, 900);
    venue.nodes.pop();
    venue.run(2000);
    venue.tape_end = WallTime::ZERO;
    venue.set_all(0);
    venue.run(TURN_MS);
    assert_eq!(venue.ahead_ms(), 900);
}

fn large_venue() -> Venue {
    let mut venue = Venue { parts: parts_among(4000), ..Venue::unstarted(31, 0) };
    venue.run(9000);
    Venue { member_asks: 0, ..venue }
}

#[test]
fn a_member_of_a_large_venue_asks_each_clerk_twice_a_minute_and_still_hears_all() {
    let mut venue = large_venue();
    venue.run(64_000);
    assert!((62..=70).contains(&venue.member_asks), "{}", venue.member_asks);
    assert!(venue.clerks.iter().all(|&it| venue.nodes[31].0.hears(venue.host(31, 0).mono, it)));
}

#[test]
fn it_follows_a_step_of_the_clerks_clocks_or_a_longer_route_as_soon_as_in_a_small_one() {
    let mut venue = large_venue();
    venue.nodes[..31].iter_mut().for_each(|it| it.1 = 5000);
    venue.run(5000);
    assert!((venue.time(31, 0).wall.nanos_after(venue.time(0, 0).wall) / MS).abs() < 25);

    let mut venue = large_venue();
    venue.out_ms.fill(90);
    venue.run(9000);
    assert_eq!(venue.nodes[31].0.notice_delay(&venue.clerks), Duration::from_millis(90));
}
