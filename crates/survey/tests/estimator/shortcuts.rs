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

/// What the host answers to a probe that would once have expired on the way to it.
#[derive(Clone, Copy, Debug)]
enum Forgery {
    Silence,
    Replay,
    OwnAddress,
    Anchor,
    NoRoute,
}

/// How long the move pays at any sender, if under two minutes. With `is_routed`, the host sees probes to all its prefix.
fn pays_for(members: usize, behaviour: Behaviour, is_routed: bool, forgery: Forgery) -> Option<Duration> {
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
        let Some(hop) = played else { return Some((packet::host_reply(probe)?, wait)) };
        let (error, from) = match forgery {
            Forgery::Silence => return None,
            Forgery::Replay => (IcmpError::TimeExceeded, hop),
            Forgery::OwnAddress => (IcmpError::TimeExceeded, before.host(liar).address),
            Forgery::Anchor => (IcmpError::TimeExceeded, old[old.len() - 2].address),
            Forgery::NoRoute => (IcmpError::NetUnreachable, old[old.len() - 1].address),
        };
        Some((packet::error(error, from, probe, Quote::Full)?, wait))
    });
    assert!(venue.error_us(0, liar.index()) > 50_000);
    venue.run_until(seconds(120), |venue| venue.errors_us(|host| host == liar).last() < Some(&1000))
}

/// Silence alone takes a credit away only after this long.
const LEASE: Duration = Duration::from_secs(50);
const FORGERIES: [Forgery; 5] =
    [Forgery::Silence, Forgery::Replay, Forgery::OwnAddress, Forgery::Anchor, Forgery::NoRoute];

#[test]
fn no_forged_hop_hides_a_shorter_route_behind_a_mute_router() {
    for (members, forgery) in FORGERIES.into_iter().flat_map(|it| [(8, it), (40, it)]) {
        for ignores_ping in [false, true] {
            let paid = pays_for(members, mute(ignores_ping), false, forgery);
            let limit = if members == 8 || !ignores_ping { seconds(25) } else { LEASE };
            assert!(paid.is_some_and(|it| it <= limit), "{members} members, {forgery:?}: {paid:?}");
        }
    }
}

#[test]
fn nor_does_it_where_the_host_sees_every_probe_to_its_prefix() {
    for (members, forgery) in FORGERIES.into_iter().flat_map(|it| [(8, it), (40, it)]) {
        let paid = pays_for(members, mute(true), true, forgery);
        assert!(paid.is_some_and(|it| it <= LEASE), "{members} members, {forgery:?}: {paid:?}");
    }
}
