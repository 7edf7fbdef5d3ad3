# Leads from testing the fixes of the venue's time and of early reads

A tester, a model, had about twenty minutes on a very busy machine. It found 86.1 and 86.2.

## What held
- The case of 77.4 had no answer before its order, in 3,675.
- In the case of 76.5, a growth of 6 ms moved the sibling's lead from about 1.8 ms to 2.2 ms in two runs, and to 8.5 ms with the old binary.
- The case of 76.6 left the readers' medians within 0.3 ms, over 393 orders.
- A stale quote expired in two runs of two when two clerks of four restarted during a lead. The five nodes' offsets stayed within 0.2 ms in the run that printed them.
- The case of 77.3 had 0 and 86 orders of 860 late in two runs. In the worse run, 43 answers came first. The machine's load may explain that. Both runs refused 1,940 orders of 2,800.

## Leads
- All clocks were set back 0.9 s while a quote of 0.3 s was held up for 0.6 s. It was confirmed in one run of three, and in neither control. A slow start of the client was not ruled out, but the code does let the time fall that far.
- In the network of 76.5, two runs never became fair and even in about two minutes, before any fault. One had an unlisted member that was late, and it also reported a queue in its uplink that nobody had made. The old binary reported that queue too, so the rig's delay on a busy machine is the likely cause.
- By the code, a clerk with a lead subtracts every step ahead from it. A suspension of the clerks during a lead would then not count towards an expiry.
- By the code, a publisher that sends less than one batch in 5 s stays `fair` though all are late.
- [The journal](../own-side.md) says that a step just before a queue still hides it. The known issues do not name that case.
- Posts during a lead, and the fixes of 76.1 to 76.4 and 76.7 to 76.9, were not tried.

## The tests that changed
These were read, and not run.

| Test | Is it as strict? |
|---|---|
| crates/distance/src/listed/tests/findings.rs | Yes. The old assertion stands. The added loop passes if no credit is given at all |
| tests/attacks/listed.rs and open_bugs.rs | Yes. An excuse is gone, and the rest is new |
| tests/attacks/way_out.rs | Yes. The limit is the same, and it now covers every owner, with and without lenders |
| testbed/clerks/tests/clerks/outages.rs | The leap, spans and limit are the same, but it shows less. One `VenueTime`, of a venue with one clerk, sets every host's clock, so clerks cannot disagree. `nor_do_clocks_that_are_set_forward` counts late batches, and checks no expiry |
| clients/python/tests/test_node_clock.py | Yes for what a node still follows: the steps shrank from an hour to 0.9 s, with the same outcomes. The new test of an hour checks no deadline |
