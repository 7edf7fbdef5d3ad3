# 19.6: While one peer is down, a publisher whose chain has a gap refuses orders for 90 s at each restart

The fifth core tester, a model, found it. Its grade is Stuck, and it is open. It is a way round the fix for 17.3, which did not cause it.

## The promise

A start needs only two thirds of the witnesses (D15, and the conditions in docs/guarantees.md). The known issue 17.3 says that a replay waits at a gap only "while over a third of the peers are down".

## How it shows

In a venue of five, node 1 loses both copies of an unconfirmed batch. It gives that up and trades again, and all nodes take the gap. Later it restarts, with no new damage, while one of its four peers is down.
It refuses orders as `catching_up` for 92 s, with `disk_ok: false`. With all peers up it takes 1 s.

A replay at another node stalls in the same way, after a bit has flipped in its copy of an order next to the gap. That was also seen with one of six peers down.
`tests/open_bugs/core_finds/gap-and-one-peer-down-stall-a-restart.py` shows the first form, and the second with `OTHER=1`.

## The cause

The log does not remember what it has given up, so each start opens the hole again. The fix for 17.3 lowers the number of answers that `Mending::is_hopeless` in crates/proto/src/repair/mend.rs needs, but only for a hole
that `Shared::check_before_gap` has marked, and only for peers that answer `trimmed`. A hole that is reached through a link is not marked. And a peer that still holds what precedes the gap offers that, and is counted as `behind`.
`do_all_lack` still needs every peer of the round.
