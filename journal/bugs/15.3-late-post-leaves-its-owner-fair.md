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

tests/open_bugs/hosts/late-post-leaves-its-owner-fair.py shows it.

## The cause

`Service::pulse` in crates/proto/src/post/service/mod.rs tells the owner nothing of `batches_moved` or `dropped_past_instant`, nor of the sender's lateness or `link_queues`.
A post has no `Overload`, by which a node judges those. So `Fleet::finds_fault` and `Status::trouble` cannot see them.
The pulse's `lead_us` also leaves out the time that a batch takes on the post's link, and a full calendar at a post refuses no orders.
