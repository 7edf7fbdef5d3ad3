# The listed venues that stay unfair

On real routers 14 of 64 listed venues were unfair (seeds 2001-2032). The rehearsal shows most of the same faults on the same seeds, so the figures here are rehearsed, with slower ECMP branches as drawn.
The aim of no unfair venue is **not met**. The machine was too crowded to run the 64 again on real routers.

| Venues | Unfair | A liar gains | An honest member is early | One is late | Over 30 s to say `fair` |
|---|---|---|---|---|---|
| Seeds 2001-2100, before | 26 of 200 | 11 | 8 | 12 | 20 |
| With [the mends for cuts](cuts.md) | 25 | 11 | 10 | 12 | 14 |
| Also the search for rivals | 23 | 6 | 7 | 14 | 17 |
| Also the entry from inside, and the new audit | 20 | 6 | 6 | 12 | 25 |
| Seeds 1001-1060, which these changes were not tuned to: before | 23 of 120 | 9 | 16 | 7 | 9 |
| After | 19 | 6 | 12 | 7 | 10 |

Any change to the random draws moves these counts by two or three.

## Rivals
With no anchor, a trace keeps to one flow. If that meets the hop on the slower of two cables, Linux sends every reply by that cable, and a liar that slows its gateway keeps the difference.
[An earlier design](source-ports.md) took any router at the same depth, and made honest members 27 ms late. This one takes a nearer router only if the same flow then reaches the gateway, and only where the gateway does not bear the credit out.
It holds back `fair` for up to 22 s in more venues than before, and a flooded hop gets up to 500 more probes from each sender.

## Entering a border from inside
A transit customer of a site reaches the border's tenants without crossing its long haul. Senders credited it all the same, which was 6.3 ms early behind a silent gateway. Signers took it for a slow hop, which made the tenants 10.7 ms late for everyone else.
A signer now lists no slowness if the gateway answers within 2 ms after the hop. A sender goes by the hop before a lower site, if its way meets that first and at the same distance.
In a city with two providers that can be so by chance. It made members 21 ms late in one venue of 200, and mended early reads in two. I kept it, since a credit in doubt should be low.

## What is left

| Cause | Seeds | Why it is not mended |
|---|---|---|
| One of several spines is slow, and routers hash only addresses | 2017 gains 1.6 ms | Only another target address would meet another spine. A subnet's other addresses can be moved, which would let a colluder make its neighbours late |
| The signers list one slow spine's slowness for the whole site | 2030, 2028 and 2001 are 2.5 ms late | Taking the quickest spine at admission mended two of 200 venues. It was dropped, since senders that meet the slow spine would then credit it. Such a member is now told `slow_hop` if its own checks meet a prompt spine, which on 2030 they did not |
| One of two borders is slow | 2011 gains 3.5 ms on real routers, and is late when rehearsed | By the code, a signer that meets the prompt one overrules the others. The roster has one figure for the site |
| A hop's replies all return by a slower branch, which signers take for slowness | 2016, 2019 | No probe changes that branch |
| A way enters by a customer's link that is longer than the uplink | 2084 is 21 ms late | The roster has no length for it |
| A slow router on the sender's way out looks like a queue | 1004 and 1006 gain 6 to 8 ms | Not traced further |
| A flood outlasts a siege, or the search for rivals | Several, from single senders | More probes would crowd the router |

`faint_queue` is still a second rule beside the uplink's threshold for noise. It was not looked into.
