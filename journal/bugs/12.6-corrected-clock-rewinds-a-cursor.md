# 12.6: once a publisher's clock is put right, a move to a slow node again shows confirmed orders twice

The third clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 8.22.

## The promise

The promise Once says that no subscriber is shown an order twice, and Retention says that nothing is a `gap` but what is past retention. docs/guarantees.md says that neither
"depends on any node knowing the right time of day".

## How it shows

What reaches node 4 is 2.5 s late. Node 1 publishes with a clock that is 10 s ahead, and restarts with the right time. A subscriber follows that at node 2, and resumes from its
whole cursor at node 4. It is told a `gap` from 0, and is shown 11 to 16 confirmed orders again, not marked as repeats. That happened in three runs of three. If the clock stays
ahead, it gets neither. The script is `tests/open_bugs/client_finds/corrected-clock-rewinds-a-cursor.py`.

## The cause

Both guards of the fix of 8.22 rest on the publisher's clock. The old batch's instant is after the subscription began, so `Subscription::feed` in crates/api/src/subscription.rs
takes it for news. The new epoch's numbers are below that instant in microseconds, so `Feed::check_against_news` in crates/api/src/feed.rs takes the true position for another venue's.

Both libraries then follow the `gap` backwards, although their cursor names this venue. A cursor that does could pass over such a `gap`, and would then drop the repeated orders by itself.
