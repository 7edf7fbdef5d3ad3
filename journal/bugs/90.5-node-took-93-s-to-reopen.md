# 90.5: After a storm of disk faults, one node took 93 s to take orders again

A model that was fixing the tape's files met it once, in `tests/record` with seed 721. Its grade is Stuck.

**How it showed.** Five nodes went through 77 faults in 150 s, on a machine at a load of 300. One then opened after 93 s, against the record's limit of 90 s. No order was lost.

**Cause.** It is not known, because the nodes' logs were not kept. That build lacked the fix of [72.8](72.8-passing-read-error-passes-for-lost-blocks.md), which the next run of that seed found. Its tape made 842 blocks in all, against 1,478 in one of our runs, so it was also slow or stopped for long.

**The try.** Another model ran the same kinds of fault five times at b88321ad, at loads of 50 to 200. Two runs had seed 721, and the others 722 to 724. Every node took orders within 2.2 s of the last fault.

## State

It does not show on this build. No cause was proven, and nothing was changed for it.
