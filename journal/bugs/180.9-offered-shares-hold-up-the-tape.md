# 180.9: Colluders who offer their whole shares to a third of the clerks hold up the tape (open)

A tester, a model, found it at 8faa7a69 by reading, and a simulation has since shown it.

**How it shows.** Forty members each offer three of seven clerks 1 MB, and the tape falls 3.9 s behind within 4 s. In `sim tape --scenario shares --nodes 1000 --flow capped`, 150 members each offer 256 KB to 13 of 31 clerks. The tape then stood still for the 7 s that were left of the run. Those clerks were charged so much that they fell behind with no attack too, so that figure is only a lead. None of this has run on real daemons, where each offer also counts against its publisher's rate.

**Cause.** A row counts once a third of the clerks name it, and its block then waits until a quorum has fetched its whole path. An answer has 512 KB at most, and one clerk sends another 5 MB/s.

**State.** No fix has been tried. [badly-served-batches](../badly-served-batches.md) has a design that needs a new wire. Without one, a desk could name only so many bytes of offered paths in each second, the smallest first. A member could do the same with timed copies to a third of the clerks, though, if it outran the repair.

**Test.** `colluders_that_offer_their_whole_shares_to_a_third_of_the_clerks_do_not_hold_up_the_tape` is expected to fail.
