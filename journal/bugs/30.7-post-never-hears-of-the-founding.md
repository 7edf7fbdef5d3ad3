# 30.7: A post that ran before its venue named signers never gets a signed roster

The seventh tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/posts.md says that a post gets signed rosters from its owner, and "needs nothing done when its owner changes its key or moves". docs/rosters.md says to hand a founding "to every member", and does not name posts.

## How it shows

A venue with no signers and a post names signers, and every member gets the file. The post stays on its unsigned file, and nothing says so: its `/health` gives 200, its owner calls it fit, and `post doctor` passes its files.
It no longer serves a member that a later roster moves. Once the signers have replaced its owner's key, it is silent. Handing it the founding too prevents that.

## The cause

`VenueWatch` in crates/node/src/venue_watch.rs has a `Succession` only once its own file names signers, so `Chores::pass_notes` drops the owner's offers. By reading, such a post also goes on timing sites by the facts of its old file.

## What was done

A post is like a member here. Nothing that it holds could prove a founding which came over the network, so it needs the file once, by hand. The manual left it out, and now names it in both places. No code has changed,
so a post that is still forgotten says nothing of it.

## Since rosters are always signed

It is closed. A post or a node on a file with no signers now logs an error and reports `roster_error` once a member offers it signed rosters. It still needs the file by hand, since one owner of a shared post must not be able to choose its signers. `a_node_that_is_not_given_the_signed_founding_says_so` and `a_post_that_is_not_given_the_signed_founding_says_so` in `tests/operate` replace the script.
