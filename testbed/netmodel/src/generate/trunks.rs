//! Asymmetry, ECMP and MPLS on the routes between cities.
//!
//! A profile gives shares of paths between hosts, so each pair of cities weighs what it carries.

use rand::Rng;

use super::pick;
use crate::network::Network;
use crate::topology::{CityId, Trunk};

/// One way differs from half the round trip by more than this share on an asymmetric path.
const SKEW_THRESHOLD: f64 = 0.1;
const GREATEST_SKEW: f64 = 0.3;
/// The symmetric links at the two ends of a typical path. A short trunk must lean further to make up for them.
const INSIDE_CITIES_NS: f64 = 1_800_000.0;
/// The slower ECMP branch adds a share of the trunk in this range, up to a limit.
const BRANCH_SHARE: (f64, f64) = (0.02, 0.2);
const LONGEST_BRANCH_NS: f64 = 5_000_000.0;

pub(super) fn draw(network: &Network, rng: &mut impl Rng) -> Vec<Trunk> {
    let (map, profile) = (network.map(), network.profile());
    let mut hosts = vec![0; map.cities().len()];
    for host in network.host_ids() {
        hosts[network.city_of(host).index()] += 1;
    }
    let pairs: Vec<(CityId, CityId)> =
        map.city_ids().flat_map(|a| map.city_ids().filter(move |&b| a < b).map(move |b| (a, b))).collect();
    let paths: Vec<usize> = pairs.iter().map(|(a, b)| hosts[a.index()] * hosts[b.index()]).collect();

    // Paths inside a city cross no trunk, so the trunks must make up their share.
    let all_paths = network.hosts().len() * network.hosts().len().saturating_sub(1) / 2;
    let scale = all_paths as f64 / paths.iter().sum::<usize>().max(1) as f64;
    let [asymmetric, ecmp, mpls] =
        [profile.asymmetric, profile.ecmp, profile.mpls].map(|share| pick(&paths, share * scale, rng));

    let mut trunks = vec![Trunk::default(); map.cities().len().pow(2)];
    for (index, &(a, b)) in pairs.iter().enumerate() {
        let dilution = 1.0 + INSIDE_CITIES_NS / f64::from(map.one_way_ns(a, b).max(1));
        let skew = draw_skew(profile.asymmetric, asymmetric[index], rng);
        let skew = if asymmetric[index] { skew * dilution } else { skew };
        let skew = skew.clamp(-GREATEST_SKEW, GREATEST_SKEW);
        let branch_share = if ecmp[index] { rng.random_range(BRANCH_SHARE.0..BRANCH_SHARE.1) } else { 0.0 };
        let long_branch = rng.random();
        for (from, to, stretch) in [(a, b, 1.0 + skew), (b, a, 1.0 - skew)] {
            let delay_ns = f64::from(map.one_way_ns(from, to));
            trunks[network.trunk_index(from, to)] = Trunk {
                delay_ns: (delay_ns * stretch) as u32,
                branch_ns: (delay_ns * branch_share).min(LONGEST_BRANCH_NS) as u32,
                long_branch,
                mpls: mpls[index],
                ..Trunk::default()
            };
        }
    }
    trunks
}

/// A draw from the Laplace distribution that passes the threshold with chance `share`, from the part of
/// it that is `beyond` the threshold or the part that is not.
fn draw_skew(share: f64, beyond: bool, rng: &mut impl Rng) -> f64 {
    if share == 0.0 {
        return 0.0;
    }
    let tail = if beyond { rng.random_range(0.0..share) } else { rng.random_range(share..1.0) };
    let size = SKEW_THRESHOLD * tail.ln() / share.ln();
    if rng.random() { size } else { -size }
}
