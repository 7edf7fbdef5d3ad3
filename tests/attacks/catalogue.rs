//! What `all` and `host-only` are made of.

use evencast_colluders::{Attack, cast};
use evencast_measure::Variant;
use evencast_netmodel::{Broadcast, Change};
use evencast_world::{Action, Venue};

use crate::duel::as_part_of;

/// Judged by the network that each form leaves behind, and not by the list that `host-only` is made from.
#[test]
fn host_only_leaves_out_just_the_forms_that_need_routing() {
    let host_only: Vec<_> = Attack::host_only().forms().collect();
    for (tactic, trick) in Attack::all().forms() {
        let Venue { network, events, .. } =
            cast(&as_part_of(tactic, trick, "30ms"), Variant::Attacked).unwrap().0;
        let is_routed =
            events.iter().any(|it| matches!(it.action, Action::Network(Change::MoveAddress { .. })))
                || network.subnets().iter().any(|subnet| subnet.routed_to.is_some())
                || network.hosts().iter().any(|host| host.router != network.subnet(host.subnet).router);
        let forwards = network.routers().iter().any(|it| it.behaviour.broadcast == Broadcast::Forward);
        assert_eq!(host_only.contains(&(tactic, trick)), !is_routed && !forwards, "{trick}");
    }
    assert_eq!(Attack::host_only().tactics(), Attack::all().tactics());
}
