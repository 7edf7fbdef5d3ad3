# 40.1: A silent anchor costs an honest site credit, and a venue waits for its watchers (open)

The author of [watchers](../watchers.md), a model, found it. It is open. Figures are simulated.

## How it shows

A site whose anchor never reports an expired probe loses the distance from the last router that does. So does one behind a flood that lets nothing through. It is told `silent`. In 0.3.0 it kept its credit.

In a venue of under 40, a node says `fair` only once it has found its own hop before each gateway that has no anchor, or has given up. With many such sites behind one silent or flooded router, that takes a minute or two.

Among 1,000 members under `host-only`, many nodes were still `unknown` after 150 s in two runs of three. They took orders, and the head start was under 280 us.

## The cause

Such a site draws the same replies as one that has left its anchor and hides that by a flood. And a flood lets one probe in a hundred through, while all of a router's watchers may send it only 270 a second.

The signers could record at admission that an anchor is mute by nature. A liar behind it could then hide a shorter route for good, with no flood, so that was not built.

## Tests

`a_credit_lapses_behind_a_flood_that_lets_nothing_through_and_one_answer_brings_it_back` in crates/distance holds the lapse.
`a_listed_venue_with_five_sites_behind_silent_hops_is_fair_in_half_a_minute` in the rehearsal is expected to fail.

## Attempts
Each figure is from one simulated run. The start is that of the rehearsed venue above, seed 1030, which is fair after 64 s and sends its busiest router 225 probes a second.

| Change | Result |
|---|---|
| No credit lapses | Under `anchor-left-unseen` with no leak, among 40, a liar was still credited 50 ms too much after 240 s. With the lapse that was 33 us |
| A node does not wait for its own hop | Fair after 45 s, which still misses the aim of 30 s |
| Watchers press on four times as fast | Fair within 30 s, but a router that is only silent gets 514 probes a second, where 100 are promised |

## State
No fix is possible for the lost credit, since [a liar draws the same replies](#the-cause), and the attempt paid that liar for good. Both attempts at a quicker start failed.
