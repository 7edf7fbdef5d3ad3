# 19.6: While one peer is down, a publisher whose chain has a gap refuses orders for 90 s at each restart

The fifth core tester, a model, found it. Its grade is Stuck. It is a way round the fix for 17.3, which did not cause it.

## The promise

A start needs only two thirds of the witnesses (D15, and the conditions in docs/guarantees.md). The known issue 17.3 says that a replay waits at a gap only "while over a third of the peers are down".

## How it shows

In a venue of five, node 1 loses both copies of an unconfirmed batch. It gives that up and trades again, and all nodes take the gap. Later it restarts, with no new damage, while one of its four peers is down.
It refuses orders as `catching_up` for 92 s, with `disk_ok: false`. With all peers up it takes 1 s.

A replay at another node stalls in the same way, after a bit has flipped in its copy of an order next to the gap. That was also seen with one of six peers down.

## The cause

The log does not remember what it has given up, so each start opens the hole again. The fix for 17.3 lowers the number of answers that `Mending::is_hopeless` in crates/proto/src/repair/mend.rs needs, but only for a hole
that `Shared::check_before_gap` has marked, and only for peers that answer `trimmed`. A hole that is reached through a link is not marked. And a peer that still holds what precedes the gap offers that, and is counted as `behind`.
`do_all_lack` still needs every peer of the round.

## The fix

The file `ages` now lists the last 64 holes that the log has given up. After a restart the node asks each peer once for such a hole, in case one has it after all, and waits for none that is silent.
A hole also counts as ending in a gap if it ends where one of those does, or where the node's last gap does. It is then given up as soon as the peers that have not answered are too few to name any later batch.

To give up every hole once two thirds lack it would have been simpler. But one peer is enough to give a damaged batch back, and that peer may only be restarting. So new damage still waits as before.

**Tests.** `a_restart_remembers_what_was_given_up_and_tells_it_from_new_damage` in `crates/store/src/tests/damage.rs`, and `a_hole_that_was_given_up_before_waits_for_no_peer_but_takes_what_one_still_has` in `crates/proto/tests/venue/holders.rs`.
