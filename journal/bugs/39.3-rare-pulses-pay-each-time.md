# 39.3: A short queue that returns every few seconds pays each time

A fairness tester, a model, found it in the simulator. Its grade is Wrong, and it is fixed. It was a regression from 8dbe794.

## The promise

A queue gains its holder nothing once it has been seen.

## How it shows

The busiest publisher's uplink holds a queue of 30 ms for 250 ms in every 12 s. Its neighbours' copies do not pass that link, so they read early until each pulse is seen.
The sender sees the pulses, but has no margin left when the fourth begins.

These are the simulated shares of all copies that landed over 1 ms early in the minute after the first pulse, in listed venues with no colluders.

| Venue | Seed | 8dbe794 | Since "Count a late reply only once it recurs" |
|---|---|---|---|
| `crowded`, 40 nodes | 9122 | 0.33% | 0.46% |
| `crowded`, 40 nodes | 9123 | 0.04% | 0.15% |
| `clean`, 100 nodes | 9122 | 0.20% | 0.20% |
| `clean`, 100 nodes | 9123 | 0.06% | 0.09% |

So 8dbe794 let such pulses pay too, though less. Why it did was not traced. The thirteen forms of `queue-at-sender` gave much the same figures on both builds, since none of them rests for so long.

## The cause

So that a stall is soon forgotten, a depth now counts for a second for each check that meets it, and for twenty times as long as it has stood ([odd-replies.md](../odd-replies.md)). A pulse of 250 ms is therefore forgotten before the next.
That the same depth has come back was not remembered.

## The fix

A stall drains, so its depth does not recur. A queue whose depth does recur, and that begins again within a minute, now counts for the whole minute.

`a_short_queue_that_keeps_returning_pays_only_at_first` in tests/attacks/open_bugs.rs holds it, with `a_short_pulse_that_comes_back_counts_for_a_minute_whatever_its_depth` in the queue's own tests.

## A depth that keeps changing

Such a pulse was still forgotten. With 10 to 40 ms for 120 ms in every 6 s, each pulse of a simulated minute paid under `fair`. [Onsets](../pulses.md#pulses-that-were-never-seen) now count whatever their depth. A busy publisher sees the first pulse, and a quiet one saw the second to fifth.
`a_busy_publisher_does_not_say_fair_after_two_seconds_of_pulses_of_any_shape` and `a_quiet_publisher_sees_them_too` in testbed/sim hold that.

## State

Both parts are fixed. Pulses that no check has yet met, or that come over a minute apart, are each a new queue, which is 5.7.
