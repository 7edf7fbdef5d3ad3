//! Faults of every kind, drawn at random. `CHAOS_SEEDS=100..200` tries other seeds.

use evencast_clerks::SimDisk;
use rand::Rng;

use super::*;

const HOSTS: usize = 7;

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("CHAOS_SEEDS") else { return 0..8 };
    let (from, to) = text.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

fn strike(venue: &mut Venue, backups: &mut [SimDisk], spoiled: usize) {
    let at = venue.rng().random_range(0..HOSTS);
    match venue.rng().random_range(0..12) {
        0 => venue.kill(at),
        1 => venue.cut_power(at),
        2 if venue.hosts[at].is_up() => venue.cut_power_in_sync(at),
        3 => (0..HOSTS).for_each(|at| venue.cut_power(at)),
        4 => (0..HOSTS).for_each(|at| venue.hosts[at].side = venue.rng().random_range(0..2)),
        5 => venue.hosts.iter_mut().for_each(|it| it.side = 0),
        6 => {
            let clerks = venue.rng().random_range(2..=HOSTS);
            venue.signers.set_clerks((0..HOSTS).cycle().skip(at).take(clerks).map(|it| it as u16));
            venue.sign_roster();
        }
        7 => {
            venue.kill(spoiled);
            venue.swap_disk(spoiled, backups[at % 2].copy());
            backups[1] = venue.hosts[spoiled].disk.copy();
        }
        8 => backups[1] = venue.hosts[spoiled].disk.copy(),
        _ => start_the_rest(venue),
    }
}

fn start_the_rest(venue: &mut Venue) {
    for at in 0..venue.hosts.len() {
        if !venue.hosts[at].is_up() {
            venue.start(at);
        }
    }
}

#[test]
fn the_tapes_agree_through_random_faults_and_go_on_after_them() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut venue = running(seed, 2 + seed as usize % 6, HOSTS);
        venue.orders_per_s = 30.0;
        let mut backups = [SimDisk::default(), venue.hosts[0].disk.copy()];
        for _ in 0..30 {
            strike(&mut venue, &mut backups, 0);
            let ms = venue.rng().random_range(1..1500);
            venue.run(ms);
        }
        venue.hosts.iter_mut().for_each(|it| it.side = 0);
        for _ in 0..8 {
            start_the_rest(&mut venue);
            venue.run(1000);
        }
        assert_live(&mut venue, 10_000);
    }
}

#[test]
fn three_clerks_go_on_after_restarts_and_lost_disks_in_quick_succession() {
    for seed in seeds() {
        println!("seed {seed}");
        let delay_ms = Box::new(|_, _| 0.5);
        let mut venue = warm(Venue::new(Plan { delay_ms, hold_ms: 12, ..plan(seed, 3, 4) }));
        venue.tape_sync_ms = 500;
        for _ in 0..25 {
            match venue.rng().random_range(0..5) {
                0 => (0..4).for_each(|at| venue.kill(at)),
                1 => (0..4).for_each(|at| venue.cut_power(at)),
                2 => {
                    venue.kill(0);
                    venue.swap_disk(0, SimDisk::default());
                    venue.hosts[0].cut_tape(0);
                }
                _ => {
                    let at = venue.rng().random_range(0..3);
                    venue.kill(at);
                }
            }
            for _ in 0..2 {
                let ms = 1 << venue.rng().random_range(6..12);
                let ms = venue.rng().random_range(ms / 2..ms);
                venue.run(ms);
                start_the_rest(&mut venue);
            }
        }
        assert_live(&mut venue, 10_000);
    }
}
