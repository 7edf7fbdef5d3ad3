# 83.20: No setting limits the clerk's file (open)

A model that read [an earlier account](../tape-clerk-disk.md) found that it had no number.

**How it shows.** No setting limits a clerk's file, so it can outgrow a small log's limit.

**Cause.** It was once 19 MiB beside a log of 8 MiB. Its own bound has been tightened since.

**Fix.** Up to seven eighths of the file were room to grow between rewrites. That room is now at most an eighth of `retention_mib`, or as much as the file must hold if that is more. `a_clerks_file_grows_only_by_the_room_that_it_is_given` in `testbed/clerks` shows it.

## State

The room is fixed. No setting can limit the rest, which is the batches that the clerk has voted for and its node has yet to store. They may be the only copies of a final block, and a clerk that declined to hold them could not vote. They come to about two seconds of the venue's orders. `a_clerks_file_stays_small_under_any_load` is expected to fail.

Among four clerks or more, the file [now refers to most batches](../clerks-at-their-floor.md) in the node's log. It still holds 51 bytes for each in a proposal, and copies of those whose block has waited 5 s. Fewer clerks copy everything, as the test's lone clerk does.

The [disk's budget](../one-budget-for-the-disk.md) now leaves room for the file, and a clerk stops voting once its node is 20 s behind, which bounds it in time. A limit in bytes would let one clerk's setting slow the whole venue, or take that clerk's vote away in each burst.
