# 15.3: A post that sends late leaves its owner `fair`

The tester of senders and posts, a model, found it. Its grade is Wrong.

## The promise

docs/running-a-node.md says that a node that may be serving peers late is `degraded`, as when a post is out or late. docs/posts.md says that `evencast posts` shows why any peers are late.

## How it shows

In each case the owner says `fair` throughout, `evencast posts` calls the post `fit` with nobody late, and the post's `/health` says `ok`.

| The post | Its peers read after the owner's by |
|---|---|
| Has a link of 10 Mbit/s, and a setting that says so. There are 19 orders/s of 4 KB | 7 ms |
| Has that link and has measured it. There are 400 orders/s of 1 KB | 55 ms |
| Is stopped for 30 ms in every 50, as on a starved host (STALLS=1) | 6 to 8 ms at the median |

The members in these runs have no clock with a known bound, so the owner's polls of them say nothing.

## The cause, before the fix

`Service::pulse` in crates/proto/src/post/service/mod.rs tells the owner nothing of `batches_moved` or `dropped_past_instant`, nor of the sender's lateness or `link_queues`.
A post has no `Overload`, by which a node judges those. So `Fleet::finds_fault` and `Status::trouble` cannot see them.
The pulse's `lead_us` also leaves out the time that a batch takes on the post's link, and a full calendar at a post refuses no orders.

## The fix

A post now judges itself, and each pulse says whether it sends late. It does if a tenth of an owner's last 128 batches, and at least three, were moved by over 1 ms or dropped as stale.
Only the last 20 s count, and 5 s with no late batch ends it. It also does while `Overload`, by which a node judges its own sender, finds its copies late or its link queued.
The owner is then `degraded`, `evencast posts` counts the post's peers as late, and the post's `/health` says why. A batch that comes after its instant now counts as moved too.

The peers are still late, since nothing hands them to another host, and the owner does not slow down for a slow post. That would let one post's host delay every order.

The test is `an_owner_is_degraded_while_its_post_sends_late`. It does not cover the daemon's two lines that pass `Overload` on. On real daemons, in one run each of the first and the third case,
the post's peer read 7.0 and 6.3 ms late, and the owner never said `fair`.
