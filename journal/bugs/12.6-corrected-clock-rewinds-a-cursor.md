# 12.6: once a publisher's clock is put right, a move to a slow node again shows confirmed orders twice

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.22.

## The promise

The promise Once says that no subscriber is shown an order twice, and Retention says that nothing is a `gap` but what is past retention. docs/guarantees.md says that neither
"depends on any node knowing the right time of day".

## How it shows

What reaches node 4 is 2.5 s late. Node 1 publishes with a clock that is 10 s ahead, and restarts with the right time. A subscriber follows that at node 2, and resumes from its
whole cursor at node 4. It is told a `gap` from 0, and is shown 11 to 16 confirmed orders again, not marked as repeats. That happened in three runs of three. If the clock stays
ahead, it gets neither.

## The cause

Both guards of the fix of 8.22 rest on the publisher's clock. The old batch's instant is after the subscription began, so `Subscription::feed` in crates/api/src/subscription.rs
takes it for news. The new epoch's numbers are below that instant in microseconds, so `Feed::check_against_news` in crates/api/src/feed.rs takes the true position for another venue's.

## The fix

A batch's instant now counts only if it is within 100 ms of its arrival, which is less than a restart takes. Any other timed copy is news only once the subscription is 30 s old.
So bare positions from another venue can take 30 s longer to be noticed, for a publisher whose clock is wrong.

The libraries could have passed over such a `gap` if their cursor names the venue. But a cursor that began as another venue's bare positions names this one once it is saved, and would then hide orders in silence.

By the code, the fault can still show if the copy's delay happens to equal the clock's error within 100 ms.

`nor_does_one_whose_publisher_had_a_clock_that_was_ahead` in crates/api/tests/server shows the fix.
