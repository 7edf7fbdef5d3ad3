# 68.4: A route that becomes two hops shorter is seen late

[The final check](../final-check-with-the-tape.md), by a model, found it at f33efab1. Its grade is Hole.

An old script shortens one member's route by two hops, on real routers. The member then read 64 of 300 orders 55 ms early, and the publisher said `fair` for 48 of those. At 891fc32b the same script saw one early order, and passed. The machine was busy both times. The cause is not known.

On a quieter machine, three more runs of each commit showed no early order. So it comes only now and then, and we cannot say whether it is new. No test shows it.

Its script plays the same venue and the same change as that of [37.1](37.1-shorter-route-stays-unseen-at-times.md), so they are one bug. That file has two causes that have since been mended.

## State
**Fixed** with 37.1, whose test guards it. At b88321ad its script passed 20 runs of 20 on an overloaded machine. Ten of the 6,000 orders were read over 5 ms apart, by under 9 ms at each run's median, where the bug gave 55.
