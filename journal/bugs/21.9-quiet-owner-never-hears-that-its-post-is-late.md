# 21.9: A quiet owner says `fair`, though its post sends every batch late

The fifth tester of the operator's tools, a model, found it. Its grade is Wrong. It is a way round the fix of [15.3](15.3-late-post-leaves-its-owner-fair.md).

## The promise

docs/posts.md says that if a post sends late because its link is too slow, the post and its owner say so, and the owner is `degraded`.

## How it shows

A post has a link of 10 Mbit/s, and a setting that says so. Its owner publishes one order of 4 KB every 11 s. The post's peer reads each about 7 ms after the owner's own peer. The owner says `fair` throughout, and
`evencast posts` calls the post `fit`, with nobody late. With a quick link they read 0.1 ms apart. As in 15.3, the members have no clock with a known bound, so the owner's polls say nothing.

## The cause, before the fix

`Punctuality::is_late` in crates/proto/src/post/service/punctuality.rs needs three late batches in 20 s, however many of all were late, and forgives after 5 s in which nothing was sent. Beneath that, the
pulse's `lead_us` still leaves out the time that a batch takes on the post's link, so the batch comes too late for the post to start in time.

## The fix

The verdict went by the clock, so silence counted as good conduct. It now goes by what is sent. A pause ages the evidence by at most a second, so a quiet owner is judged by its last 20 batches, however old.
A late batch after a pause is enough by itself, for 5 s. If the post is late again after a longer silence, it stays late until five such batches are on time, or it has been silent for twice as long.

One late batch does not stand for good, since a single stall would then leave an idle owner `degraded` with nothing to clear it. So a quiet owner is `fair` again between its first late batch and its second.
The cost is that two stalls among a quiet owner's last 20 batches keep it `degraded` for its next five. The peers are still late, because one post's host must not be able to delay every order.

That gap was later closed where the post can tell the two apart. A batch that came in time and still found no room on the link was no stall, so it stands until later batches are on time, however long the silence.
Only a batch that came late, or met a stall, is still forgiven after 5 s.

My first rule counted every silence between late batches, and so kept an owner `degraded` for over 5 s after one pause of its post. `a_fault_makes_peers_late_and_the_owner_degraded_until_it_is_over` caught that.

The tests are those of `post::punctuality`, and `a_quiet_owner_is_degraded_between_the_batches_that_its_post_sends_late`. In one run of the tester's script the owner said `fair` at 6 of 50 looks, all before the second order.
In another, on a crowded machine where the peer was only 3.9 ms late at the median, it did so at 26. In the control it was `fair` at all 50.
