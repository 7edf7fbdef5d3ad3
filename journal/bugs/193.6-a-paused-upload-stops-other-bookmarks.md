# 193.6: A subscriber that was paused while it sent its bookmark stopped others from resuming

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [183.1](183.1-small-bookmark-fills-the-nodes-memory.md), and release 0.5.0 does not have it.

Two subscribers each sent a bookmark of 20 MiB, and the second stopped just before its end, with its connection open. The first could not finish, and nor could a third whose bookmark had 100 KiB. They were told nothing in 40 s, and resumed once the paused one's connection was closed. It struck the subscribers of one token, and all those of a node that asks for none.

It showed in 3 of 3 runs. Both controls passed, in which the second closed its connection, and so did one run of release 0.5.0.

**The cause.** Past 32 MiB of arriving bookmarks, only the connection that `leads` is read, in crates/api/src/budget.rs. Nothing took the lead from one that sent no more.

**The fix.** A leader that sends less than 64 KiB in 5 s is closed as `full`, which the libraries retry. That drops its bookmark and frees the lead. The time counts ticks, and only those at which the node awaits its bytes, so neither a wait for the lead nor a pause of the node counts against it.

Two other ways were not built. Passing the lead on and keeping the connection would let each paused one hold 128 MiB, which undoes the bound. Timing whole pieces would end an honest subscriber on a slow link, since a piece can have 1 MiB.

**The cost.** A leader on a link of under 13 KB a second is ended too. The node cannot tell that a connection is paused while it leaves it unread, so several paused ones can take 5 s each. A leader that keeps sending, even other requests, keeps the lead, and delays only its own token.

**The tests.** `a_subscriber_that_pauses_in_its_bookmark_is_ended_and_the_next_resumes`, in crates/api/tests/server/bookmarks.rs, fails without the fix, and passed 20 of 20 runs with it. crates/api/src/budget.rs tests a leader that drips, one that is slow, and one that has waited. In one run each of the script that found it, the others were not live after 40 s without the fix, and were live after 4.2 s with it, and after 0.1 s in the control.
