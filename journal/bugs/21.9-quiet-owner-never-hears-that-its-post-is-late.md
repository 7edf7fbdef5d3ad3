# 21.9: A quiet owner says `fair`, though its post sends every batch late

The fifth tester of the operator's tools, a model, found it. Its grade is Wrong. It is a way round the fix of [15.3](15.3-late-post-leaves-its-owner-fair.md).

## The promise

docs/posts.md says that if a post sends late because its link is too slow, the post and its owner say so, and the owner is `degraded`.

## How it shows

A post has a link of 10 Mbit/s, and a setting that says so. Its owner publishes one order of 4 KB every 11 s. The post's peer reads each about 7 ms after the owner's own peer. The owner says `fair` throughout, and
`evencast posts` calls the post `fit`, with nobody late. With a quick link they read 0.1 ms apart. As in 15.3, the members have no clock with a known bound, so the owner's polls say nothing.

`tests/open_bugs/hosts/quiet-owner-never-hears-that-its-post-is-late.py` shows it.

## The cause

`Punctuality::is_late` in crates/proto/src/post/service/punctuality.rs needs three late batches in 20 s, however many of all were late, and forgives after 5 s in which nothing was sent. Beneath that, the
pulse's `lead_us` still leaves out the time that a batch takes on the post's link, so the batch comes too late for the post to start in time.
