//! A member whose subnet moves nearer, and whose host then plays the routers that are gone.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_netmodel::packet::{self, IcmpError, Quote};
use evencast_netmodel::{Behaviour, Change, HostId, Profile};

use crate::harness;
use crate::path::{source, ttl};
use crate::unvouched::started;
use crate::venues::seconds;

fn mute(ignores_ping: bool) -> Behaviour {
    Behaviour { silent: true, ignores_ping, ..Behaviour::default() }
}

/// How long the move pays at any sender, if under two minutes. With `is_routed`, the host sees probes to all its prefix.
fn pays_for(members: usize, behaviour: Behaviour, is_routed: bool) -> Option<Duration> {
    let mut network = harness::network(Profile::CLEAN, members - 1, 1);
    let far = network.host_ids().max_by_key(|&it| network.one_way_ns(HostId(0), it)).unwrap();
    let [old, new] = [far, HostId(0)].map(|beside| network.add_last_hop(network.city_of(beside), 150_000));
    [old, new].into_iter().for_each(|router| network.apply(&Change::Behaviour { router, behaviour }));
    let subnet = network.add_subnet(old);
    let liar = network.add_host(subnet, 150_000).unwrap();
    if is_routed {
        network.route_block(liar);
    }
    let (before, mut venue) = (network.clone(), started(network, members));
    assert!(venue.error_us(0, liar.index()).abs() < 1000);

    venue.network.apply(&Change::MoveSubnet { subnet: before.host(liar).subnet, router: new });
    venue.network.apply(&Change::ClaimUnused { host: liar, claims: true });
    let after = venue.network.clone();
    venue.host = Box::new(move |host, probe, _| {
        let prober = before.host_at(source(probe)).filter(|_| host == liar);
        let Some(prober) = prober else { return Some((packet::host_reply(probe)?, Duration::ZERO)) };
        let wait = Duration::from_nanos(
            before.round_trip_ns(prober, liar).saturating_sub(after.round_trip_ns(prober, liar)),
        );
        let [old, new] = [&before, &after].map(|it| it.trace(prober, it.host(liar).socket()));
        let played: Option<Ipv4Addr> = old.get(new.len() + usize::from(ttl(probe)) - 1).map(|it| it.address);
        match played {
            Some(hop) => Some((packet::error(IcmpError::TimeExceeded, hop, probe, Quote::Full)?, wait)),
            None => Some((packet::host_reply(probe)?, wait)),
        }
    });
    assert!(venue.error_us(0, liar.index()) > 50_000);
    venue.run_until(seconds(120), |venue| venue.errors_us(|host| host == liar).last() < Some(&1000))
}

#[test]
fn no_forged_hop_hides_a_shorter_route_behind_a_mute_router() {
    for members in [8, 40] {
        for behaviour in [false, true].map(mute) {
            let paid = pays_for(members, behaviour, false);
            println!("{members} members, {behaviour:?}: {paid:?}");
            assert!(paid.is_some_and(|it| it <= seconds(70)));
        }
    }
}

#[test]
fn nor_does_it_where_the_host_sees_every_probe_to_its_prefix() {
    assert!(pays_for(40, mute(true), true).is_some());
}
