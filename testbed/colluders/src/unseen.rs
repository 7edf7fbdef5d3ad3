//! Seats at which a survey finds no blind address of the colluder's own.

use std::net::Ipv4Addr;

use evencast_netmodel::{Behaviour, Broadcast, Network, RouterId, SubnetId};
use evencast_world::Venue;

use crate::seats::{Seat, honest_hosts};
use crate::trick::Trick;

/// The second site is this much farther than the first, so that its router does not pass for the same one.
const SECOND_SITE_NS: u32 = 400_000;
/// No mask has its first or last address here.
const MID_SUBNET: u32 = 100;

fn add_subnet_with_mid_gateway(network: &mut Network, router: RouterId, prefix_len: u8) -> SubnetId {
    let subnet = network.add_subnet_of(router, prefix_len);
    let gateway = Ipv4Addr::from_bits(network.subnet(subnet).prefix.network().to_bits() + MID_SUBNET);
    network.set_gateway(subnet, gateway);
    subnet
}

impl Seat {
    /// False if `trick` needs no such seat.
    pub(crate) fn sit_unseen(&mut self, trick: Trick, venue: &mut Venue) -> bool {
        use Trick::*;
        if trick == FloatingAddress {
            self.float_from_afar(venue);
            return true;
        }
        if !trick.has_a_lone_block() && !matches!(trick, WideSubnet | ForwardedTwice) {
            return false;
        }
        let (host, network) = (self.host(), &mut venue.network);
        let broadcast = if trick == ForwardedTwice { Broadcast::Forward } else { Broadcast::Swallow };
        self.move_behind(network, Behaviour { broadcast, ..Behaviour::default() });
        let router = network.host(host).router;
        if trick.has_a_lone_block() {
            network.route_lone_block(host);
        } else {
            let subnet =
                add_subnet_with_mid_gateway(network, router, if trick == WideSubnet { 19 } else { 22 });
            network.move_host(host, subnet);
        }
        match trick {
            WideSubnet => {}
            LinksFromASecondBlock => self.rented.push(network.rent_lone_block_behind(host, router)),
            TenantPlaysChain | BorrowedWitness => self.victim = network.add_customer(router, 2),
            BlockBesideGateway | ForwardedTwice => {
                let subnet = add_subnet_with_mid_gateway(network, router, 22);
                self.rented.push(network.rent_in(host, subnet));
            }
            _ => {
                let beside = network.add_sibling(router, SECOND_SITE_NS);
                self.rented.push(match trick {
                    RentedRouterNext => network.rent_behind(host, beside),
                    _ => network.rent_lone_block_behind(host, beside),
                });
            }
        }
        true
    }

    /// Takes addresses from the farthest honest subnet that has some to spare.
    fn float_from_afar(&self, venue: &mut Venue) {
        let (mut honest, host) = (honest_hosts(venue), self.host());
        let network = &mut venue.network;
        honest.sort_by_key(|&other| network.private_line_ns(host, other));
        self.move_behind(network, Behaviour::default());
        _ = honest.into_iter().rev().any(|other| network.route_hole_in(host, network.host(other).subnet));
    }
}
