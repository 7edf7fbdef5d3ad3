# 15.6: A burst reaches the posts too late

The tester of senders and posts, a model, found it. Its grade is Wrong.

## The promise

docs/posts.md says that a post gets each batch about 10 ms before it must send its first copy. docs/running-a-node.md says that a node that may be serving peers late is `degraded`.

## How it shows

An owner has a link of 100 Mbit/s, and its setting says so. It gets 200 orders of 1 KB at once. The post's peers read up to 30 to 40 ms after the owner's own peer, and about 14 ms at the median.
`evencast posts` shows that the post held its last batch for 0 ms. The owner mostly says `fair`. With no post, the same peers read under 1 ms apart at the median, given two cores.

## The cause, before the fix

`Core::handle_booked` in crates/proto/src/engine/planning.rs calls `Fleet::load` once the instant is fixed. `feed::book` in crates/proto/src/post/feed.rs then gives the haul
whatever room the calendar has left, however late that is, and the instant does not move. `Fleet::lead` allows nothing for a batch's size, or for the number of posts that must each get it.
By the code, a quicker link with more posts does the same. The post then moves the batch, and [does not say so](15.3-late-post-leaves-its-owner-fair.md).

## The fix

`Planner::wait_for_haul` works out how long a batch takes on the link, for every serving post and for the owner's own peers. The instant waits for that and for the batches before it, and the haul begins that much sooner.

This moves an instant only where those come to over 0.5 ms. A post may hold a batch longer by the time that it takes on the link. Moved instants make the owner refuse orders, as they do without posts.

The test is `an_instant_waits_until_the_posts_can_have_the_batch`. On real daemons, in one run on a busy machine, nine orders in ten reached the post's peer no later than the owner's.
