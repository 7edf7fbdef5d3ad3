# 5.6: a venue on one LAN never starts

**Found by** the tester of public bug reports, a model, on real daemons at 44c44f3.

## How it showed
- With 40 members on one switch, the 8 or 9 that were not on the block's panel refused every order as `surveying`, for good.
- Behind the manual's own firewall, which lets no echo request in, all four members of a LAN did the same. So did members with another default TTL, and a LAN wider than /16.
- A host that booted late left the others `degraded` until their retries came round, which took up to two minutes.
- A node that started before its address came stayed unready. The work on 0.3.0 had mended that already.

## The cause
A node learnt that a peer was on its own link only by a survey, and only from the TTL of that peer's answer to a ping. In a venue of over 32 only the panel surveys, and its votes
for "on my link" count for nobody else. The host knew the answer all along, since it has a netmask.

## The fix
The daemon passes the subnet of its interface to the estimator. A member in it is settled at once with no credit, which cannot make anybody early. The panel still runs, and its finding
replaces that one, because a router may answer ARP for a part of the subnet that lies elsewhere.

A remote sender had the opposite trouble, since the panel of a large LAN sits mostly on that LAN and sees no router. It now surveys such a member alone once over half of the panel says that no router lies between.
Colluders cannot make up half of a panel. In the rehearsal, a venue of 36 on one LAN and 4 elsewhere is not fair within 90 s, but is within 180 s.

The same knowledge mended a cause of [the flaky tests](6.1-flaky-tests.md).

## What it costs, and what is left
Nothing on the path of an order. A node behind address translation, or with a /32, still goes by probes. The simulator does not pass a subnet to its nodes, so it tests that path. The lab and the real routers use the new one.

## Tests
`one_lan` in testbed/routers/tests/rehearsal. All three fail without the fix. On real daemons, the venue of 40 and the one behind the firewall took orders within 4 s, and the late host's script passes.
