//! What no probe can settle, because an applicant that plays routers or holds a queue draws the same replies.

use std::net::Ipv4Addr;

use evencast_types::{Anchor, PrefixNote, Roster};

/// What a signer must ask the provider before it signs `note`, which holds `hosts`, into `roster`.
pub fn questions(hosts: &[Ipv4Addr], note: &PrefixNote, roster: &Roster) -> Vec<String> {
    let prefix = note.prefix;
    let mut questions = Vec::new();
    if note.pinned {
        questions.push(format!(
            "Is {prefix} exactly one subnet on a router of yours: not part of a larger one, and not routed to a \
             customer?"
        ));
    }
    if note.lists() && !hosts.is_empty() {
        let hosts = hosts.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(" and ");
        questions.push(format!(
            "Do packets for {hosts} go to {prefix} itself, and nowhere else? Will you refuse to route them \
             elsewhere later, as for a floating address?"
        ));
    }
    questions.extend(note.gateway.map(|gateway| {
        format!("Is {gateway} that router's own address, which no customer holds or can take over?")
    }));
    let other_name = note.last_router.filter(|&router| Some(router) != note.gateway);
    questions.extend(other_name.map(|router| format!("Is {router} an address of that same router?")));
    questions.extend(note.last_link.filter(|link| !link.is_zero()).map(|link| {
        format!(
            "Does every uplink of that router take at least {} us one way, with no queue in it?",
            link.as_micros()
        )
    }));
    questions.extend(note.slow_hop.map(|late| {
        format!("Could a router just above that one take {} us to answer a ping?", late.as_micros())
    }));
    questions.extend(note.anchors.iter().map(|&Anchor { address, length }| {
        if roster.prefixes().iter().any(|site| site.last_router == Some(address)) {
            let us = length.as_micros();
            return format!("Does the way out of {prefix} pass the router {address}, after at least {us} us?");
        }
        format!(
            "Is {address} a router of yours that every way to {prefix} passes, for good and not on a detour, above \
             every link that a customer can fill? Does the way from it take at least {} us, with no queue in it?",
            length.as_micros()
        )
    }));
    questions.extend(note.anchors.first().into_iter().flat_map(|anchor| {
        note.inlets.iter().map(|inlet| {
            format!(
                "Is {inlet} the address of the subnet's router on a link straight from {}? Would that router report an \
                 expired packet from another address, if the packet came in by another link?",
                anchor.address
            )
        })
    }));
    questions
}
