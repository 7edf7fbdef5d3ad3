# 7.20: Once a member has left, one holder of a stray gets confirmed orders withdrawn everywhere

Found by the second core tester, a model. Its grade is Loss, and it is fixed. It came with the appeals that mended 2.9 and 7.4.

## The promise

A confirmed order reaches every subscriber and is never withdrawn (D1).

## How it shows

In a venue of four, node 1's last order reaches only node 2, which is then cut off. Node 1 gets a new disk, and confirms an order with nodes 3 and 4.
Node 4 later leaves. Node 1 is stopped while node 2 returns, and then starts again on the same disk. Node 3's subscribers are told `abandoned` of the
confirmed order, and it ends on no node, although nodes 1 and 3 both had it on disks that never failed. If node 4 stays, all is right.

Node 3's appeal races node 2's fetch. It won in three runs of four when left alone, and in six of six when node 2 was paused for a second as the cut healed.

## The cause

`Appeals::handle_objection` in crates/proto/src/confirm/appeal.rs goes back once `decisive` of the present witnesses object. That shows that nothing
after the opening was confirmed only if they are the witnesses that judged it. Of two witnesses one is decisive, so node 2 alone is enough.
Node 3 does not look at its own word, in which it has acknowledged the opening and noted that it is settled, and `Streams::withdraw` lowers that word.
By reading, node 3 then fetches the stray and acknowledges it, since its `Watch::is_current` still holds. At node 1's start both witnesses object, and
`Appeals::holds_up_start` has it withdraw its own confirmed orders too.

By calculation the same holds wherever the holders of a stray become a decisive number, as with two holders when seven members become four.

## The fix

The fix for bug 2.9 had brought this in. A node no longer appeals an opening that its word calls settled, and a publisher writes that word for its own opening once witnesses have confirmed it. Going back takes two thirds of the
witnesses, and not only a decisive number. A witness that has gone back acknowledges nothing until the publisher shows that it builds on that chain.

The cost is one more record and one sync at each start of a publisher.

`holders_of_a_stray_withdraw_no_confirmed_order_though_they_are_most_of_the_witnesses_that_are_left` in `crates/proto/tests/venue/strays.rs` shows it.
