# 68.4: A route that becomes two hops shorter is seen late (open, no test in CI)

[The final check](../final-check-with-the-tape.md), by a model, found it at f33efab1. Its grade is Hole, and it is open.

An old script shortens one member's route by two hops, on real routers. The member then read 64 of 300 orders 55 ms early, and the publisher said `fair` for 48 of those. At 891fc32b the same script saw one early order, and passed. The machine was busy both times. The cause is not known.

On a quieter machine, three more runs of each commit showed no early order. So it comes only now and then, and we cannot say whether it is new. No test shows it.

Its script plays the same venue and the same change as that of [37.1](37.1-shorter-route-stays-unseen-at-times.md), so they are one bug. That file has two causes that have since been mended.
