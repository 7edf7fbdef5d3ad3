# 42.1: An address that moves with half of its subnet's spare ones is not seen

The author of [watchers](../watchers.md), a model, found it by reading. It is open, and 0.3.0's ballots should have caught it.

## How it shows

A member has its address routed out of a far listed subnet, along with about half of the unused addresses around the gateway. It keeps the far subnet's credit. That needs its provider, so it is no part of `host-only`.

## The cause

To one watcher, controls that are split between two routers look like ECMP that hashes addresses. ECMP would split them differently for each watcher, and a move splits them alike. Watchers do not compare which controls went along.

`half_of_the_controls_that_have_moved_along_do_not_excuse_it` in crates/distance is expected to fail.
