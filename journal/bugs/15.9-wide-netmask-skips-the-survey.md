# 15.9: A node with a wide netmask takes orders before it knows its distances

The tester of senders and posts, a model, found it. Its grade is Promise. The likely origin is the fix of [5.6](5.6-one-lan.md).

## The promise

docs/guarantees.md says under Surveying that a node takes no order until it knows its peers' distances.

## How it shows

A node's interface has a /8, and its router answers ARP for the far parts of it. The node takes orders within about a second of its start, and credits its far peers nothing.
They read 25 to 32 ms apart for one to three seconds in a listed venue, and for over 12 s in an open one. The node says `degraded` for most of that time, but in a listed venue
it has said `fair` for a second of it. With a /24 it waits, and no order is skewed.

## The cause, before the fix

`settle_own_link` in crates/survey/src/panel/mod.rs takes every member within the interface's mask for proven and on the link, with no look at its round trip.
`Distances::set_own_subnet` in crates/survey/src/distances.rs accepts a mask of any width.

## The fix

A node does not start while only its netmask speaks for a member outside its own /24, and that member's panel is still at work. The panel's finding then replaces the guess, or its time runs out and the guess stands.

A venue on a LAN that is wider than a /24, behind a firewall that lets no probe in, now takes over 30 s to start, and longer if it has over 32 members.

The node also waits for the panels of members inside its own /24, if over 5% of its peers seem to be on its link but answer pings from afar. A mesh of tunnels pays those 30 s too.

## What is left

A far member that joins a running venue is late until its panel has spoken, as [any joiner](5.5-false-fair.md) is. Its subscribers are told `late`, and in a venue of up to 256 its answer to a ping counts against `fair`.
One that ignores pings, inside the node's own /24, passes for a neighbour until then.

`a_node_with_a_wide_netmask_is_not_fair_before_a_far_joiners_panel_has_spoken` showed a false `fair` over a joiner outside that /24 which ignores pings. The guess held up only the start. Members that only the netmask speaks for now count among those yet to be timed, at any time, and the test passes. On a small, wide LAN a joiner can so make the others `unknown` until its panel has had its time.

The tests are `a_wide_netmask_is_believed_only_once_the_panels_have_had_their_time` and `a_members_own_block_is_not_believed_at_once_if_it_answers_from_afar`.


## A guess that outlived its panel

A later tester [saw](92-leads.md#leads) a node with a /8 say `fair` while it credited a distant member nothing. That network was not kept, so the causes were found by reading.

- The guess had the rank of a proven finding. A panel that placed the member replaced it, but one that named only distant beacons, or agreed on nothing, did not. The node then never used a survey of its own.
- The guess was saved, and a restart took it for a panel's finding, so the node said `fair` at once.
- Each new roster made the guess again, over a member that was in dispute.
- The node's own survey believed the netmask if only the first router was silent.

crates/survey/src/panel/own_link.rs now keeps the guesses apart. One ends when a panel places the member, or when the node has surveyed it. If that survey meets any router, the member is judged as if the netmask had said nothing. A guess counts against `fair` until then, and none is read back from the disk.

The cost falls on a LAN that is wider than a /24. A restart there waits for the panels as a first start does.

`a_wide_netmask_costs_no_credit_where_a_panel_cannot_place_a_member` and `a_restart_makes_no_finding_of_what_a_wide_netmask_said` both failed without the fix. In the first the member answers pings, so the old code never became fair. The second showed the false `fair`. The case was not run again on real routers.
