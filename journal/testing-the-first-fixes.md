# Testing the round's first fixes

A model that had not written them spent half an hour on the fixes of 181, 184, 185 and 83.10, at 0e2476c4, on real daemons. The machine was very busy.

## What broke

- [192.1](bugs/192.1-steered-probes-leave-by-the-wrong-hop.md): steering loses the probes on four kinds of route that release 0.5.0 could use.
- [192.2](bugs/192.2-a-redirect-of-the-gateways-own-address-pays.md): two forged ICMP messages still give a friend a head start.
- [192.3](bugs/192.3-taking-blocks-back-stops-the-tape.md): taking given-up blocks back can stop the tape.
- [192.4](bugs/192.4-a-member-that-reaches-half-of-the-clerks-never-starts.md): a member that reaches half of the clerks no longer starts.

## What held

Each of these had one run.

| Part | What was tried |
|---|---|
| Routes | A node became `fair`, and its peers read within 0.1 ms of each other, with a plain default route, an `onlink` one, a policy table, a nexthop object, an IPv6 gateway and no gateway. The router answered ARP for every address, which at first hid two kinds of 192.1 |
| Restarts of the tape | Four clerks and a member went through six restarts at random earlier places, with some nodes down. All had the same blocks, and each confirmed order once. The same series with one clerk found 192.3 in its fifth restart |
| Mixed releases | A new lone clerk with old members, and an old one with new members, confirmed orders through the clerk's restarts, and after a restart of the tape once the old nodes had deleted theirs |
| The floor | Four clerks with disks of 100 MB were offered 1 MB a second. The publisher's tape waited for about a minute, and then all confirmed again |
| Retries | The old and the new `publish` each sent about 1,000 orders through four kills of a new node, with and without a lost disk. Each was confirmed once, under the tape's number |
| The time | Nodes started, also on an empty disk, while four named clerks did not run, and after those had taken office |

## Leads that nobody has run

- Whether a publisher says `fair` under 192.2 in a larger venue is not known. A venue of 14 did not become `fair` on the busy machine, in two tries, even before the forging.
- Tokens' writers and reloads were only read, and no fault was seen in them.
- A route with no IPv4 gateway gets no watch at all, so forged ARP or neighbour discovery may go unseen there.
- A gateway that answers no echo may never set `gateway_forwards`, if a neighbour forges the publisher's entry from the start.
- A node that starts afresh reads its config again. One that has refused a reload would then exit at a restart of the tape.
- Routes are looked up with no regard to a VRF that the process is bound to.
- On release 0.5.0, a lone clerk with one running member did not start again once four more members were admitted and named as clerks, but did not run. This was not tried on the new code.
