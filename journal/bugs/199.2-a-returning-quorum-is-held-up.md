# 199.2: A quorum that returns ends its epoch for nothing, and copies its whole backlog

A model found both in traces and profiles of `sim tape --scenario quorum-returns --charge 3`.

**How it showed.** The tape began to move 1.5 s after the return, stood still for another second, and then gained slowly.

**Causes.**

1. Clerks that have just started ask for a new epoch, and the others' reports wish for it. Within a second the new clerks vote in the old epoch, since the tape needs them. But the reports are signed, so the epoch ended when the tape came to their slot.
2. A clerk copies into its file each batch that is over 5 s old, which is all of a backlog. That took a fifth of its time.

**Fix.** While the tape is over 2.5 s behind, a clerk wishes for a new epoch only for one that has waited that long. A reference to the node's log was made to batches of up to 5 s, and kept for 5 s. In a backlog it is now made up to 8 s and kept for 2 s, so the log is relied on for no older batch than before.

My first fix went by when the tape had last moved. It failed, because the proposals that were in flight at the outage become final at the return. The second also held back the epoch with which a new tape begins, which moved every test's timing. In that build, which had two other trials too, `barring_members_during_a_backlog_does_not_stop_clerks_that_lack_other_batches`, `false_clerks_delay_the_tape_but_move_no_order` and `an_engine_that_keeps_failing_erases_no_vote` failed. They passed once a tape with no block was exempt. I did not trace them.

A model later ran the three on six other seeds, and the first on six more. The first failed once, with a lag of just 1 s, which was not traced. After a later change to whom a clerk blames for a missing batch, it passed on that seed and eight others, with lags of at most 450 ms at the end.

**What it costs.** A clerk that needs a new epoch waits 2.5 s longer for it while the tape is behind.

**Test.** `a_quorum_that_returns_works_off_its_backlog_in_the_old_epoch_and_copies_little_of_it` fails without either half. The clerk then writes 4.0 MB.
