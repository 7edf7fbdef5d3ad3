# 80.7: A subscriber gets a gap over orders that a restarting publisher holds

A tester of the core, a model, found it.

## The promise

Retention: confirmed orders are a `gap` "only if they are too old for the logs of the publisher and of the other peers that the node asks". Crashes may delay an order, but must not break that.

## How it shows

In a venue of five, one node is cut off while three peers' small logs wrap. The publisher keeps more. The node returns while the publisher is down for 8 s. In one run its subscriber got a `gap`, and 936 of 2,000 confirmed orders. The publisher could still replay all of them.

## The cause

`Search::ask` in crates/proto/src/repair/search.rs excuses every peer that is silent for four calls, which take 1.6 s, and that includes the publisher. `is_gone` then gives the hole up. [2.4](2.4-gap-despite-a-holder.md) chose that rule, but neither the promise's conditions nor the known issues state it.

## The fix

A node now waits 90 s for a silent publisher that it has met since it started. `a_publisher_that_is_down_for_a_minute_is_waited_for` in `crates/proto/tests/venue/gaps.rs` shows it. If that publisher is dead, its later orders come 90 s late, and peers may retire more of them meanwhile.

## What the first fix left

A node that starts while the publisher is down still gave it up in 1.6 s, and a replay at an older gap gave it 3 s. That gap is not final, since the next replay asks again.

We first made every node wait, unless the hole began at the chain's start. The tests of 26.2, 28.4 and 34.1 then failed: a joiner or a new disk must have a dead publisher's orders within 20 s, or the next disk may be replaced while it still lacks them. A node that has just started cannot tell a restart from a death, so we kept their rule.

## A node that has just started

It now waits until it has been in touch for 15 s, which covers a restart of the publisher and stays within those tests' 20 s. Meanwhile it takes orders, but does not say `caught_up`.
`a_publisher_that_restarts_is_waited_for_by_a_node_that_has_just_started` failed without that.

We first gave those 15 s to joiners and new disks too. `orders_that_the_venue_has_taken_and_retired_do_not_stop_confirmation_for_good` then failed, since its joiners must pass a gap within 8 s. So a node that has none of the chain does not wait.

The first fix also caused [93.4](93.4-wait-for-a-dead-publisher-loses-its-orders.md).

## The full wait, for whoever is owed it

The tests that stood in the way have no subscriber, and only a subscriber can be told a false gap. So a node that has just started now waits the full 90 s if a subscriber has resumed at it from before the hole's end, even on a new disk. I first also had it wait for any chain that its log had at the start. That failed `a_founder_that_was_away_and_those_that_join_then_pass_a_gap_while_its_publisher_is_down`, and a subscriber that comes later does not need it.

A resumed subscriber's replay waits too, until the publisher has been silent for 90 s in all. One that the node has never met counts as silent since the node came into touch, so a member that is long dead delays nobody after the first 90 s.

We did not take the remedy that this entry used to name, which was to let the node go on and hold each subscriber at that publisher. A live subscription reads the log in order, so it would have needed a second replay for one chain, beside the live ones.

**Cost.** A node that waits does not say `caught_up`. A replay that waits shows no other publisher's orders, once for each publisher that has stopped.

The case `replay_of_a_publisher_that_never_returns` asked for the gap within 20 s of the publisher's stop, which is this bug. It now asks for it between 88 and 108 s, and within 20 s at the next replay.

**Tests.** `a_publisher_that_is_down_is_waited_for_by_a_node_that_has_just_started`, `and_by_a_new_disk_at_which_a_subscriber_has_resumed` and `a_resumed_replay_waits_for_a_silent_publisher_for_ninety_seconds_in_all`. On daemons, `new_disk_gives_up_a_stopped_publisher` in `tests/cases/replays.py` got the gap without the fix, and the order with it.

## State

- It is fixed for a stop of up to 90 s. A subscriber with no cursor is not waited for, and a later replay asks again.
- The 90 s ran on while the node itself was cut off, so a node that came back gave a silent publisher up at once. They now count from when it came into touch. `time_out_of_touch_does_not_count_against_a_silent_publisher` shows that.
- No wait can close it wholly. A publisher that returns a moment after the wait looks the same as a dead one until then. Orders are shown in sequence, so a wait without end would keep a dead publisher's later confirmed orders from the subscriber for good.
