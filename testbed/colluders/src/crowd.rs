//! `crowd-city`: colluders are most of the cities that are farthest from the busiest publisher, where a
//! repair takes longest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use evencast_netmodel::{CityId, HostId};
use evencast_types::NodeId;
use evencast_world::Venue;

use crate::attack::{Attack, Tactic};
use crate::trick::Trick;

/// With twice as many colluders, these make a group that is too large to pass on every shard.
const FEWEST_VICTIMS: usize = 9;
const HOSTS_PER_SUBNET: usize = 8;
const UPLINK_NS: u32 = 150_000;

/// How the colluders of one city starve its honest members.
pub(crate) fn famine_in(attack: &Attack, city: CityId) -> Option<Trick> {
    let forms: Vec<_> = attack.forms_of(Tactic::CrowdCity).collect();
    forms.get(city.index().checked_rem(forms.len())?).copied()
}

/// Beside other tactics half of the colluders crowd cities, so that the rest keep their spread of seats.
pub(crate) fn crowds(attack: &Attack, node: NodeId) -> bool {
    attack.has(Tactic::CrowdCity) && (attack.tactics().len() == 1 || node.0 % 4 < 2)
}

/// Colluders that are already most of their city stay there.
pub(crate) fn move_in(attack: &Attack, venue: &mut Venue) {
    if !attack.has(Tactic::CrowdCity) {
        return;
    }
    let mut cities = BTreeMap::<CityId, (Vec<HostId>, Vec<NodeId>)>::new();
    for node in (0..venue.founders as u16).map(NodeId) {
        let (honest, crowd) = cities.entry(venue.network.city_of(node.into())).or_default();
        if !venue.colludes[node.index()] {
            honest.push(node.into());
        } else if crowds(attack, node) {
            crowd.push(node);
        }
    }
    let mut cities: Vec<_> =
        cities.into_iter().filter(|(_, (honest, crowd))| honest.len() >= crowd.len()).collect();
    let mut movers: Vec<_> = cities.iter().flat_map(|(_, (_, crowd))| crowd).copied().collect();
    let (publisher, network) = (venue.busiest().into(), &mut venue.network);
    cities.retain(|(_, (honest, _))| !honest.is_empty());
    cities.sort_by_key(|(_, (honest, _))| {
        (honest.len() < FEWEST_VICTIMS, Reverse(network.private_line_ns(publisher, honest[0])))
    });
    for (city, (honest, _)) in cities {
        let is_nine_tenths =
            matches!(famine_in(attack, city), Some(Trick::TotalFamine | Trick::FitfulFamine));
        let wanted = honest.len() * if is_nine_tenths { 9 } else { 2 };
        let Some(staying) = movers.len().checked_sub(wanted) else { continue };
        for neighbours in movers.split_off(staying).chunks(HOSTS_PER_SUBNET) {
            let router = network.add_last_hop(city, UPLINK_NS);
            let subnet = network.add_subnet(router);
            for &node in neighbours {
                network.move_host(node.into(), subnet);
            }
        }
    }
}
