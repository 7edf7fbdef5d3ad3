# 26.3: While one peer is down, damage beside any gap but a chain's last stalls a replay

The seventh core tester, a model, found it. Its grade is Stuck. It is a way round the fix for 19.6, and no regression: d957075 has it too.

## The promise

The known issue 17.3 says that a replay waits at a gap only "while over a third of the peers are down" (D15).

## How it shows

In a venue of five, node 1's chain has two gaps. One peer is down, and a bit flips in node 5's copy of the order that follows the first gap. A replay at node 5 stops there, and had not ended after 40 s.
By reading it waits for 90 s. With all peers up, or beside the last gap, it ends within seconds.

A publisher whose hole was given up by d957075 also refuses orders for 91 s at its first start on the new build, if one peer is down. It did so at two more starts, each after a kill just as it became ready, perhaps because `ages` had not been written yet.

## The cause

`Log::history_of` in crates/store/src/log.rs knew only of the chain's last gap, by the word's `whole_from`, and of holes that this build has given up. Any other hole is `History::Damaged`, for which `Mending::is_hopeless` waits for every peer.

## The fix

The log now [notes every gap that it takes](13.7-damage-just-before-a-gap-is-never-mended.md#when-few-peers-hold-the-batch). Mending that comes to one asks each peer once, and waits for none that is silent. The tester's script passed.

The second form stays: an earlier build wrote down neither its gaps nor what it gave up, so the first start after it cannot tell them from new damage.

`mending_waits_for_no_peer_at_any_gap_that_it_comes_to` in `crates/store/src/tests/gaps.rs` shows it.

## Since the one backfill

Mending now [stops at a gap](../one-backfill.md), and the test is `mending_stops_at_any_gap_that_it_comes_to`. A gap with no note costs 3 s. A hole that release 0.3.0 gave up looks like new damage once, since its note in `ages` is no longer read.
