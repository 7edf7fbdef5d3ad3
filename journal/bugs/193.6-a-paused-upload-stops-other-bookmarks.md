# 193.6: A subscriber that is paused while it sends its bookmark stops others from resuming (open, no test in CI)

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [183.1](183.1-small-bookmark-fills-the-nodes-memory.md), and release 0.5.0 does not have it.

Two subscribers each sent a bookmark of 20 MiB, and the second stopped just before its end, with its connection open. The first could not finish, and nor could a third whose bookmark had 100 KiB. They were told nothing in 40 s, and resumed once the paused one's connection was closed. It strikes the subscribers of one token, and all those of a node that asks for none.

It showed in 3 of 3 runs. Both controls passed, in which the second closed its connection, and so did one run of release 0.5.0.

**The cause.** Past 32 MiB of arriving bookmarks, only the connection that `leads` is read, in crates/api/src/budget.rs. Nothing takes the lead from one that sends no more.

**A fix** could close a connection whose bookmark has not grown for 5 s, unless it is the node that leaves it unread. [The script](../../tests/open_bugs/breaker2_finds/a-paused-upload-stops-other-bookmarks.py) shows it.
