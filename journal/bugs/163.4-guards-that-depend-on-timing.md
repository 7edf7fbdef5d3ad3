# 163.4: Two guards of an unlisted publisher's uplink depend on its probes' timing (open)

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

## Other seeds and phases
The three guards now play other seeds and phases too. At 8faa7a69 each failed on some, and two of them at a listed publisher as well.

| Guard | At 8faa7a69 | Now |
|---|---|---|
| No `fair` in the second of two rare pulses | It failed on 6 of 30 seeds for a listed publisher, and on 5 for an unlisted one | It holds on 100 seeds for both |
| Bursts that have been seen gain nothing | 5 of 46 senders let a neighbour gain up to 11 ms, never under `fair` | Open |
| Nobody is early half a second after a queue ends | 2 of 8 phases left copies 14.8 ms early | Open |

**The cause of the false `fair`.** The verdict waited for three seconded onsets, as the margin does, and one pulse of 120 ms can make fewer. One seconded onset of over 5 ms now [ends `fair`](../evidence-for-fair.md) for a minute. `one_pulse_ends_fair` plays six of the seeds that failed.

## State
The false `fair` is fixed. The other two are open and untraced. `bursts_that_have_been_seen_gain_the_neighbour_nothing_on_any_seed` and `half_a_second_after_such_a_queue_no_peer_is_early_whenever_it_ends` are expected to fail.
