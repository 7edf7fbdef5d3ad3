# 124.2: A replay stops asking peers after four gaps that nobody could fill

A model found it by reading. A chain may have hundreds of gaps, and each took 3 s while a peer was down, so a replay asked only four times in vain. It then told every later gap unasked, in all chains.

| Option | Result |
|---|---|
| Count the vain asks for each chain | Not built. Peers have retired the oldest gaps and hold the newest, so one chain is enough for a false `gap` |
| Ask at every gap, and wait each time | With a peer down, each of 20 gaps took 3.25 s in virtual time. By reading, each takes 15 s if a peer claims the range and gives nothing |
| Ask at every gap, and wait once | Taken. With both such peers, the first of 20 gaps took 16.25 s and each later one 1.25 s, in virtual time |

A peer that was waited for in vain is still asked at each later gap of that chain, and is waited for again once it answers. The excuse covers only gaps past the last one, within 10 s, so a new replay waits in full. I guessed that a later gap would take under a second, but a round and a fetch each wait 0.6 s for their answers. A shorter round would miss a far holder that has just returned.

**Tests.** `a_replay_asks_at_each_gap_though_peers_lack_all_the_earlier_ones` in crates/store/src/tests/asks.rs replaces the test that demanded the limit. It and `a_replay_over_many_gaps_waits_once_for_a_peer_that_is_down_or_gives_nothing` in crates/proto/tests/venue/replays.rs failed without the fix.
