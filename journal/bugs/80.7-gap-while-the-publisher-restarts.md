# 80.7: A subscriber gets a gap over orders that a restarting publisher holds (open)

A tester of the core, a model, found it. It is fixed for a running node.

## The promise

Retention: confirmed orders are a `gap` "only if they are too old for the logs of the publisher and of the other peers that the node asks". Crashes may delay an order, but must not break that.

## How it shows

In a venue of five, one node is cut off while three peers' small logs wrap. The publisher keeps more. The node returns while the publisher is down for 8 s. In one run its subscriber got a `gap`, and 936 of 2,000 confirmed orders. The publisher could still replay all of them.

## The cause

`Search::ask` in crates/proto/src/repair/search.rs excuses every peer that is silent for four calls, which take 1.6 s, and that includes the publisher. `is_gone` then gives the hole up. [2.4](2.4-gap-despite-a-holder.md) chose that rule, but neither the promise's conditions nor the known issues state it.

## The fix

A node now waits 90 s for a silent publisher that it has met since it started. `a_publisher_that_is_down_for_a_minute_is_waited_for` in `crates/proto/tests/venue/gaps.rs` shows it. If that publisher is dead, its later orders come 90 s late, and peers may retire more of them meanwhile.

## What is left

A node that starts while the publisher is down still gives it up in 1.6 s, and a replay at an older gap gives it 3 s. That gap is not final, since the next replay asks again.

We first made every node wait, unless the hole began at the chain's start. The tests of 26.2, 28.4 and 34.1 then failed: a joiner or a new disk must have a dead publisher's orders within 20 s, or the next disk may be replaced while it still lacks them. A node that has just started cannot tell a restart from a death, so we kept their rule.
`a_publisher_that_is_down_is_waited_for_by_a_node_that_has_just_started` is expected to fail.

## A node that has just started

It now waits until it has been in touch for 15 s, which covers a restart of the publisher and stays within those tests' 20 s. Meanwhile it takes orders, but does not say `caught_up`.
`a_publisher_that_restarts_is_waited_for_by_a_node_that_has_just_started` failed without that.

We first gave those 15 s to joiners and new disks too. `orders_that_the_venue_has_taken_and_retired_do_not_stop_confirmation_for_good` then failed, since its joiners must pass a gap within 8 s. So a node that has none of the chain does not wait.

The first fix also caused [93.4](93.4-wait-for-a-dead-publisher-loses-its-orders.md).

## State

- It is fixed for a stop of up to 90 s at a running node, and of up to 15 s at one that restarts.
- Two attempts to wait longer at a start failed, as above.
- The 90 s ran on while the node itself was cut off, so a node that came back gave a silent publisher up at once. They now count from when it came into touch. `time_out_of_touch_does_not_count_against_a_silent_publisher` shows that.
- It was called a limit, but one remedy is untried: let the node go on, and hold only its subscribers at that hole for the full 90 s.
- No wait can close it wholly. A publisher that returns a moment after the wait looks the same as a dead one until then. Orders are shown in sequence, so a wait without end would keep a dead publisher's later confirmed orders from the subscriber for good.
