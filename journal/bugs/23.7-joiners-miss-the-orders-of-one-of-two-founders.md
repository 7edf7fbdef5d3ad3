# 23.7: Joiners miss the orders of one of two founders, and say `caught_up`

The core's fixer, a model, found it by reading, and showed it in the pure core. Its grade is Loss, and it is fixed. It is a regression that came with the fix for 23.5.

## How it shows

In a venue of two with no signers, node 1 confirms orders and stops. Four members are listed, member 1 is removed, and the four start. They get none of its orders, and say `caught_up`.

## The cause

Where `departures` names the publisher, one holder alone raised no doubt, since that is what a leaver's first stray looks like once disks have been replaced. But a venue of two has only one witness.

## The fix

One holder raises the doubt again, unless another witness ran with the publisher and holds nothing. Alone, that would bring [23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md) back at the last disk to be replaced.
So a new disk that learns from such witnesses that no order was confirmed notes that in its word, and from then on answers as they do. That takes over a third of the witnesses, or one against a lone holder.

**A wrong guess.** The first version always took over a third. The test of 23.5 then failed, because its farthest witness had never promised anything: the publisher had opened without it.

**Test.** `joiners_are_not_caught_up_without_the_orders_of_one_of_two_founders` in `crates/proto/tests/venue/elders.rs`.
