# 163.4: Two guards of an unlisted publisher's uplink depend on its probes' timing (open, no test in CI)

**Found by** CI at da1e4832, where four tests of open venues failed that had passed at 2116d786. All figures are simulated.

| Test | What it showed |
|---|---|
| `half_a_second_after_a_queue_that_outlasted_the_start_no_peer_is_early` | Copies were 14.6 to 14.8 ms early, as before the fix of [5.2](5.2-unseen-shortening.md) |
| `a_busy_publisher_does_not_say_fair_after_two_seconds_of_pulses_of_any_shape` | An order was called fair 6.1 s into the pulses, though one peer read it 34 ms early |
| `bursts_that_have_been_seen_gain_the_neighbour_nothing` | The neighbour read one order 3.9 ms early, where 3.5 ms is allowed. That order was not called fair |
| `a_flood_of_every_router_before_a_colluders_own_makes_nobody_late` | It is expected to fail, but its seed no longer showed [59.1](59.1-hunts-believe-silence-too-soon.md). Of 63 seeds, 44 alone did, by 4.0 ms |

**What set it off.** For [large starts](../large-start.md), 9524eeb8 let a sweep's hand pause, and so kept the hand's time from going back when the period is set.
That also applied to the sweeps of surveys and small venues, which never pause. Their turns moved whenever the period was set with a time before the last turn's.
The rule now applies only to a sweep that may pause, and all four tests pass unchanged.

We first meant to give the test of 59.1 another seed. The other failures then showed the common cause.

## State
It is open. Confining the rule restored the earlier timing, and mended no guard. A real network has no fixed timing, so the first three results must be taken as possible there.
Why the guards failed was not traced. To see them fail, run those tests of `evencast-sim` at 97ce2ac8.
