# Attacking 0.3.0

Someone who wrote none of the estimator read it, and then tried to make lying pay. Figures are from f05a0a4 unless they name another commit. Simulated ones are from
`evencast sim attacks --estimator anchor --vouch all --pin-subnets`, with 40 `clean` nodes and one seed, unless they say otherwise. Real ones are single runs of 8 daemons on a busy machine.

**Lying still pays in a listed venue.** A member whose provider will route two addresses out of its subnet wins its whole distance, for good.

## Where to look
Echoes to an anchor and a vouched length leave a liar nothing to touch, and no new lie was found against that rule. The audit of moved addresses is another matter, because it is a list of
reasons to acquit. Each reason protects some honest shape, so each new form simply plays one of those shapes.

| Form | The reason that it plays | At 814029a | Now |
|---|---|---|---|
| `floats-with-a-control` | One control meets the member's router, as under ECMP | 143 ms, unseen in 600 s | **143 ms, unseen in 400 s** |
| `floats-to-and-fro` | One of the member's probes meets the subnet's router | 48 ms on average over 600 s | **12 ms on average over 400 s**, and 143 ms while it is away |
| `floats-from-a-mute-router` | The controls draw no errors | The whole last link, 15 ms, unseen | **The same** |
| `floats-out-of-earshot` | The member's probes draw none in time | The same | **The same** |
| `floats-up-its-way` | Every real hop is the subnet's | The same | **The same** |
| `floats-unseen`, at a leak of 0.2% (30 nodes) | A sender gives up after 500 silent probes | 50 ms after 600 s | 0.27 ms once seen |
| The same at 0.05% | | 50 ms | **50 ms** |
| `floats-the-controls` | None. It moves the controls, so the victim is the one that differs | 97 ms of harm | 0.19 ms, which is the victim's last link |
| `floats-once-cleared` | A claim was looked into in vain twice | Seen after 274 s, at d8a2615 with 100 nodes | Seen after 97 s, and then 0.65 ms on one publisher's orders |

The first five are the attack `hide-address`. They lie inside the threat model, so they are in `all`. The tests that no form pays leave that attack out, and one test asserts that each of the five still pays.
The rows for leaks miss the design's rule that gain targets hold at any leak.

`floats-up-its-way` cannot be mended by probes, since no packet that a sender outside the subnet can send is answered differently. The others might be, but the first mends show the price.
One of them, a limit of two vain looks at a claim, let colluders shield a friend by reporting it before it moved, and that is how `floats-once-cleared` came about.
[The last attack](attacking-listed-sites.md) ended by saying that the audit gains a rule in each round, and that the sounder mend is a provider's undertaking not to route addresses out of a listed subnet. This round agrees.

## Queues at a border router
With `queue-at-border` on `routed` (60 nodes, seed 11), a friend deeper in the site gained 11.6 ms, and honest members there read 9.9 ms early. Their site had no anchor, so senders timed the very router whose uplink held the queue.
Since 6206f87 the border's tenants cap such a site, and the gain is 88 us. One pair shows 2.5 ms, which is under that run's noise of 5.1 ms.

In an open venue the same form needs only a host, and **still gains 11 ms**, or 15 ms on one publisher's orders (`routed`, the worst of seeds 21 to 23). On `clean` it holds.
`slow-anchor` gained 0.7 ms on `internet` and 1.0 ms on `routed` on those seeds, in an early build of the rule for [slow routers](slow-routers.md).

## Every trick that beat a signed venue of 0.2.0, on real routers
The command was `evencast routers run --seed 378 --layout cities --equal-ecmp --orders 80 --settle 20`, on a network that nothing was tuned to. False facts went through the review, with `--facts listed`.
The rig lets a provider's word stand against any objection but one to an anchor, so a gain there is what signers lose by ignoring the review.

| A member that | At 0.2.0 | Now |
|---|---|---|
| Claims an anchor on its LAN | Gained 15 ms | The venue cannot be made. The rig shows only that the command failed, and `site_faults.rs` has the rule |
| Queues before an anchor | Gained 15 ms | All three signers pass over the anchor. No gain |
| Holds a queue beside a publisher | Gained 15 ms | No gain |
| Starts that queue suddenly, or pulses it | Gained 30 ms | 0.10 and 0.30 ms. These are tenth percentiles, which can miss the moments before a queue is seen |
| Flickers it | Not tried | 0.17 ms, but an honest member read 3.6 ms early. The rig's own error was 10 ms, so that is unconfirmed |
| Drains a city's errors, or a victim's | Harmed by 6 to 41 ms | Nobody is over 0.17 ms late |
| Picks its port | Gained up to 4 ms | No gain, and nobody is over 0.15 ms late |
| Has part of its subnet listed as the whole | Gained 16 ms, and the review passed it | One signer of three objects, and on seed 311 all three did. If signed, it gains 15 ms |
| Has a routed prefix listed as a subnet | The same | All three object, but on seed 311 at 814029a **none did**. If signed, it gains 15 ms |
| Has a link vouched 5 ms too long, behind a queue | Gained 5 ms | **Gains 5.0 ms, and no probe objects.** Only the provider's answer stops it |
| Holds a queue in a post's subnet | Harmed by 28 ms | **Harms by 26 ms** |

A float within a city, behind a flood, gained 15 ms after 20 s. After 160 s every sender had seen it.

## Honest members that are taken for astray
On real seed 346, one or two senders sometimes ruled an honest member astray, and served it 11 to 27 ms late. The liar's trick did not matter, and one run had no liar. It happened in 1 of 6 runs at 814029a,
6 of 11 at 8b95f6e, 1 of 3 at 0739c6e and none of 3 at f05a0a4. Three clean runs do not show that it is gone. Most victims were in a /28 with two providers. The likely cause is a router that spreads flows by address,
so that every probe to the gateway takes one branch and every probe to the member the other. That was not traced.

## Reasoned, and not run
- **False reports can delay a true one.** Claims are ranked by their auditors. If each colluder accuses 128 members that it audits, every false claim outranks a lone true one, until a sender has spent a look on each liar that it heeds.
  At 4,000 nodes that is about 86 looks, six at a time. `false-alarms` accuses one member from each colluder, and so does not show this.
- **A border's tenant can spoil another site's admission.** It loads the border router only while a site with no anchor behind it is reviewed. That site is then listed with a false `slow_hop_us`, and is late by half of it.
- Nothing here was run above 100 nodes, where every member is an auditor. So the lot itself was read, and not attacked.

## Wrong guesses
- An address that goes back for one second in five was expected to escape for good. It was seen in two minutes. Two seconds in four does better.
- The first `floats-once-cleared` did nothing. Its friends reported it before senders knew its depth, so nobody looked in vain.
- A publisher with posts adds no margin for a queue, which looked like a hole. With 12 posts, a standing queue gained 9 us.
