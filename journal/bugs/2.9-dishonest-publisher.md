# 2.9 A dishonest publisher could keep its confirmed orders from a late node

**Found by** reading the code, when [confirmed orders were first made to stand](../standing-orders.md). It was recorded there as a limit.

There were three ways, each with its own cause.

| The publisher | Cause | Fix |
|---|---|---|
| Gives the late node an opening that passes over the orders | The node had no reason to doubt it, and afterwards took the true batches for repeats. | It [appeals](../reviews-and-appeals.md) when it meets a peer whose head the opening passes over, and goes back if two thirds of the witnesses object. |
| Equivocates, and so gets itself barred | A node took nothing of a barred chain. | The node treats the member's key as ended, and walks back from the batch that a decisive number of witnesses name. A third would not do, since a third may hold each version. |
| Makes a hole in its own chain | A node that gave up a hole no longer served what lay before it, in case that had been abandoned unseen. | A node that was in touch all along can have missed no abandonment. It notes that in its word, and its log goes on serving the past. |

**Cost.** Each pong may cost one look in the log. A subscriber of a late node can get orders of a barred member after the `fork` that bars it.

## Two orders under one number

A publisher can sign two orders under one number, have the witnesses confirm one, and give the other to a late node first. That node used to keep its version for good. If the key had been revoked before it met the other, it had no proof either, and said nothing. It even followed a new holder's opening that built on the version which it lacked.

It now opens a *dispute* when a peer's head, or a genuine batch, does not fit its chain. It finds the place where the two part by a bisection with one peer, and asks the witnesses for the batch that follows there. If two thirds have acknowledged the peer's, it goes back as after an appeal. An appeal now works for a barred member too.

| Option | Verdict |
|---|---|
| Go back one batch at a time | A branch of a thousand batches would take a thousand rounds, and subscribers would get as many `abandoned` events. |
| Put each step of the bisection to the witnesses | A false guide can only waste a turn, so one vote at the end is enough. |
| Go back on what the witnesses hold | A stray can spread to all of them. Only what they have acknowledged counts. |

A barred chain used to become final when an inquiry named no closing, although the witnesses that would have named one might only be down. It is now never final. A node that can take no more of it ignores peers' word on it for a rest, which doubles from 1 s to 300 s.

**What is left.** A cursor holds numbers and no hashes. A subscriber that is away while its node goes back, and whose position the confirmed version has reached too, is told `fork` and not `abandoned`.

No node can mend that in client protocol 1. One subscriber has read the false version up to a number, and another has read the confirmed one up to the same number. Their requests are the same bytes. The first must be told `abandoned`, and the second must not.

To take both back was tried, as one line in `Feed::check_refused`. The first subscriber then got the confirmed orders. But the second was told `abandoned` of confirmed orders when it resumed within those numbers. It would be told so at every such return,
so that one which reads a few orders at a time would never get past them. That was undone. Two tests in `crates/api/tests/server/subscribing.rs` show the two subscribers, and the first is expected to fail.

A fix needs the hash of the last batch in each order's event and in the cursor, which is a new protocol for every client. It would also mend bug 23.6.

**Tests.** `withdrawals.rs` and `disputes.rs` in `crates/proto/tests/venue`, and `crates/api/tests/rewinds.rs`.

## Since then

It is closed. [A position now names its batch](../positions.md), so the two subscribers' requests differ, and both tests pass.
