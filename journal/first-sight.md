# A credit waits for the first sight of its route

A model wrote this. Figures are simulated, from one run each, among 1,000 listed nodes under `host-only:without=queue-at-sender`, unless they say otherwise.

## The problem
A listed site was credited as listed until watchers found otherwise. So a route that had left its anchor before the start, behind a queue and a flood, paid [after every cold start](bugs/76.1-hidden-route-pays-after-a-cold-start.md).
Every run had hidden that behind a long warm-up. I now read every sender's credits each five seconds, from the start.

A flood that lets one probe in a hundred through gives a lot's watchers two answers a second. Until those come, an honest site and a liar behind that anchor draw the same replies. Somebody must pay for that time.

| Who pays | Outcome |
|---|---|
| Everyone, since the liar is credited. This was so before | 15.07 ms early at p99, both at 35 s and under `fair` at 60 s (seed 7521) |
| The same, but `fair` waits | Not built. Orders are taken from about 25 s, so the lie still pays |
| The traders, since orders are refused until every route is seen | Not built. It would take about three minutes under this attack, and any member could stop a starting venue for longer by packing one lot |
| **The unseen sites, which get no credit** | Built. Nobody is early, and those sites are late meanwhile |

## What counts as a sight
| Rule | Outcome |
|---|---|
| The old confirmation by two wardens of three | Not kept. It moved no credit before. Now it would give colluders one of their sites in sixteen (calculated) |
| The old finding, by the sixteenth largest shortfall | Not enough. Five colluders who tell of a shortfall of zero and eleven honest watchers make a finding of zero. On seed 7521 that confirmed a liar for 83 of 85 senders at 60 s |
| Sixteen watchers, and the sixteenth *smallest* figure | Built. Alone it takes 220 s for a flooded lot of 29 sites (calculated) |
| **Or a lead of five among the site's ranked watchers** | Built, for venues of 200 or more. It takes about six answers, and colluders get it for one site in 5,800 (calculated) |

Two ways to give an unseen site part of its credit were not built. The deepest router that answers shows little, since the attack floods the backbone too.
A hidden queue is no longer than the gateway's round trip from any honest watcher, which would bound the loss by the distance of the nearer watchers. I guess that is 20 to 45 ms in place of 144. It needs a new word from the watchers.

## Wrong guesses
- **That the wait for `fair` was the whole bug.** Most of the early credits at 35 s and 60 s were of sites that counted as confirmed, by the finding of zero above.
- **That a sight ends the start for a site.** `shorter-for-a-few` then had 27 ms from one sender in 170 until 60 s on seed 7521, and 11 ms from eight on seed 7522. A starting sender believes a delayed gateway without waiting for its own trace, and it had stopped counting as starting. It now does so until a minute after the site's first sight.
- **That a site could simply wait for its watchers.** A venue in which most members never run has none. Such a site is credited as listed after 6 s, and the node does not say `fair`.

## What it costs
| Under attack, at a cold start of the whole venue | Before, seed 7521 | Now, seeds 7521 to 7524 |
|---|---|---|
| Orders are taken from | About 25 to 40 s | 50 s |
| All say `fair` after | 50 s | 127 to 154 s |
| Early side at p99, 60 or 70 s after the start | 15,074 us | 160 and 173 us |
| Head start at p99 then | 15 ms, under `fair` | **144 ms**, under `unknown` |
| Honest peers with no credit at 60, 100 and 130 s (seed 7523) | Not counted | 125, 36 and 0 of 850 |
| Head start at p99 once settled | | 252 to 264 us |
| Most probes a second at a router | 288 | 287 to 364 |

So colluders who flood anchors can no longer read early, but can make an eighth of the honest members late for about a minute after the whole venue starts.

On the new seeds 8101 and 8102, and on 7522 again, the early side at 55 s was 162, 187 and 163 us at p99. No run was made with 4,000 nodes.
