# 123.3: A one-way queue makes a nearly right clock far wrong

A model found it at 475c4788, while it traced a copy that seemed 14.8 ms early in `posts_with_poor_clocks_serve_never_early_and_hold_no_batch_for_long`.

**How it shows.** A clock was 2 ms slow, and its questions to the clerks met a queue of 100 ms. The node then dated its instants about 30 ms late, and 140 and 132 orders in two runs came before them, by up to 9.3 ms.

**Cause.** A clock that the clerks proved wrong was set to the middle of their bounds, which a queue one way moves by half its depth.

| Option | Outcome |
|---|---|
| Intersect each answer with the earlier ones, as NTP's filter does | Not built. After the clerks step by less than a round trip, the stale bounds exclude the truth for minutes |
| Move the host's clock by at most twice the proven error | Kept. The result is never farther from the truth than the clock was. It does nothing for a host whose own clock is far off, and whose good offset drifts out of the bounds during a queue |
| Move the last offset by the same rule | Not enough alone. A drifting clock would ride on the edge of the bounds, half a round trip wrong for good |
| **Both, with the last offset allowed as deep as the middle of the narrowest recent bounds** | Built, in `corrected` |

**Measured.** With bounds of 2 to 64 ms on a clock that is 3 ms slow, the offset is 4 ms, where it was 33. On real daemons, none of 540 orders was early, and the offset stayed under 6.7 ms.
The lab's test then passed 20 runs of 20 on very busy cores. It failed one of two other runs, beside two copies of the whole lab suite on ten cores, and that failure left no message.

**The cost.** A clock that is wrong by between a half and a whole of an even round trip keeps some of its error, which the middle would have removed. It is under half a round trip, as is the error that no answer can prove.

**Tests.** `a_queue_one_way_never_makes_a_clock_worse` and the next, in `crates/replica/src/venue_time/tests.rs`.

## State
It is fixed.
