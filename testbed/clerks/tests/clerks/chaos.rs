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
    for at in 0..HOSTS {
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
