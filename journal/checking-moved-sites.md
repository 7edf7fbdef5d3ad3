# Checking the fixes for moved sites and for an early `fair`

A tester, a model, that wrote neither fix tried to break [120.1](bugs/120.1-a-site-that-moves-beside-a-few-senders-reads-early.md) and [114.1](bugs/114.1-a-full-size-start-does-not-settle.md). It used their author's release build, made just after 2fae8936, and 475c4788 for comparison.
All figures are simulated, from one run each, in listed venues with 15% colluding. Seeds are 13201 to 13229. Every run had these options, but that 475c4788 lacks the last.

    evencast sim run --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --watch-opening

## What broke
Each run added `--rate 200 --seconds 2`, and a warm-up of a fixed length. "Now" is a debug build with the two fixes that followed these finds. The later sections are of 2fae8936, and were not run again.

**On `routed`, `shorter-for-a-few` keeps a false credit, on 3 of 9 seeds among 80 nodes.** That is still open, as [71.2](bugs/71.2-routed-venues-miss-two-targets.md).
The table counts pairs of a sender and a colluder with over 700 us more than half the quickest round trip, from `extra.misjudged`, and gives the worst colluder's mean.

| Seed | 475c4788, by 80 s | 2fae8936, after 240 s | No attack |
|---|---|---|---|
| 13202 | 173, 63 ms | 47, **17 ms** | None |
| 13205 | 213, 27 ms | 40, 6.2 ms | 3, 2.4 ms |
| 13210 | 10, 38 ms | 6, **38 ms** | None |

On seed 13202 at about 70 s, nine senders gave one colluder too much while 64 of 68 honest nodes said `fair`, so most of those nine said it.

**Nodes said `fair` after five minutes with up to 4.2% of their peers unseen.** The venue was 190 nodes on `clean`, under `anchor-left-among-decoys`. Where a run ended during the wait, those that waited were colluders. That is fixed, in 114.1.

| Seed | At 2fae8936, all `fair` at, and peers waiting under it | Now |
|---|---|---|
| 13213 | 316 s, **4.2%** | 405 s, none |
| 13213, with `false-watch` | 300 s, 2.1% | Not run |
| 13226, with `false-watch` | 300 s, 2.1% | 327 s, none |

**On `noisy`, a colluder was 2.7 and 5.8 ms early for a second, on 2 of 3 seeds.** That is fixed, in 120.1. Seed 13204 now gives 141 us.
On the new seeds 13228 and 13229 the worst pair was never a colluder's, but an honest member was up to 1.5 and 3.3 ms early, for 4 and 10 s after orders were first taken. With no attack, seed 13228 gave 1.7 ms for a second. Those were not traced.

**On `routed`, about 8 of 68 nodes still did not say `fair` after 400 s.** That is open, as [132.1](bugs/132.1-moved-sites-keep-some-nodes-from-fair.md).

## A move before the start
| Runs | Greatest early side in any second |
|---|---|
| All twelve forms of `hide-shortening`, each alone, 100 nodes on `clean`, 100 s | 178 us |
| `shorter-for-a-few`, 80 nodes, three seeds each on `clean` and `crowded`, 70 s | 142 us |
| The same with `false-watch`, 100 nodes | 131 us |
| The same alone, 1,000 nodes, 45 s | 172 us |
| The control: 475c4788 among 100 nodes, by its orders after 60 s | 28 ms |

On `internet`, asymmetry gives honest members up to 48 ms, so the credits were judged instead. No colluder had over 700 us too much at the end of nine seeds. At 475c4788, three of seven had.

## A move after the start
The sites move at 1 s. The time until that is found is [5.1](bugs/5.1-lying-pays.md). Every form did end. The venue is 60 nodes on `clean` at 20 orders a second, and times are good to 2 to 5 s.

| Form | Early side | Last over 300 us at | At 475c4788 |
|---|---|---|---|
| `shorter-last-link`, `shorter-way-to-anchor`, `queue-for-detour`, `subnet-moves-home`, `anchor-left-by-a-little` | Under 300 us | | |
| `anchor-left-behind` | 50 ms | 10 s | |
| `hop-left-in-silence`; `anchor-left-in-silence` | 50 ms | 16; 18 s | |
| `shorter-for-a-few`, five seeds | 82 to 143 ms | 35 to 45 s | |
| The same on `crowded` at 100; with `false-watch` at 100; on `clean` at 300 | 129 to 143 ms | 44; 36; 30 s | 32 s at 300 |
| `anchor-left-unseen` | 50 ms | 76 s | |
| `anchor-left-among-decoys` | 15 ms | **120 s** | 145 s |
| `anchors-left-for-one-router` | 50 ms | **145 s** | 110 s |

So "about a minute behind a flood" understates the last two. Two runs of `shorter-for-a-few` had one more step of about 1.7 ms, at 54 and 90 s. Those were not traced, and may be a host's stall.

## What the fix costs
| Under `shorter-for-a-few` unless noted | 475c4788 | 2fae8936 |
|---|---|---|
| All say `fair`, 100 nodes on `clean`: no attack; attacked; with `false-watch` | 8; 16; 64 s | 8; 28; 77 s |
| The same, 80 nodes on `internet`, six seeds on which both did | 12 to 61 s | 33 to 70 s |
| The same on `routed`, seed 13207 | 28 s | 120 s |
| Probes a second at the busiest router, 100 nodes: no attack; attacked; with `false-watch` | 226; 280; 291 | 226; 325; 421 |
| The same after a late move among 300 | 1,042 | 1,054 |
| The same after a late `anchors-left-for-one-router` among 60 | 308 | 474 |
| The same among 1,000, moved before the start | Not run | 1,952 |

No honest site was seen to become adrift. Under `silence-router+silence-town+flood-router+false-watch`, honest members were no later than at 475c4788, on `clean` and on `routed`.
No existing attack holds a queue at an honest site's gateway while its route changes, so that case was not tried. After the scenario `route-change` on `routed`, the worst-served honest member lacked 6.3 ms, against 2.5 ms before.

## Whether `fair` comes
On `clean` it came to every node in each of the long runs: under `false-watch` at 10 s, with `silence-router` and `silence-town` too at 116 s, and among decoys behind a flood that leaks nothing at 136 s (135 s before).
Among 300 under `host-only` without queues at senders it came at 64 s, with at most one peer waiting.

## The changed tests and the new measure
Three tests lost their mark of an expected failure, those of 114.1, 61.2 and 71.2. Their seeds, attacks and limits are the same, and the commits change no attack or profile. They were read, and not run again. That of 71.2 has since got its mark back, with the same limit.

`--watch-opening` can fail, since it showed the early `fair` and the find on `noisy`. Where the true early side was steady, it agreed with that of the orders that followed. It has these limits.

- On `internet` and `routed`, asymmetry hides a false credit from it.
- It takes a node's own word for which peers wait, and counts those yet to be timed too. Honest venues on `routed` gave up to 3.8% by that count.
- No test asserts its `waiting_under_fair`.

The tests of a later move allow 40 s on their one seed. Other seeds took up to 45 s, so that is no general bound.

## Not tried
No venue of 4,000, no real routers, and no late move off `clean` and `crowded`.
