# 84.3: A tape that is restarted with one clerk waits for an absent member

A tester, a model, found this in the fix of [73.2](73.2-founder-with-a-new-disk-begins-a-second-tape.md).

- **Promise.** Enacting the command that `status` prints restarts the tape.
- **How it shows.** A venue's only clerk dies. The signers name another, and restart the tape. One admitted member has never run, and no order is confirmed in 20 s. `status` says that the clerk waits for every member.
- **Cause.** `Case::verdict` makes a lone clerk hear every member, even at the block that the signers have just named. That fix chose this, since an empty disk looks just like a first start.
- **Script.** A script showed it in 3 of 3 runs, and its control passed in 3 of 3. Release 0.4.0 passed in its one run.

## The fix

The wait guards against a clerk that has made blocks after the named one, and has then lost its disk. That cannot be if its process is older than the named block. A node knows that once the tape has the opening which this process signed. So a lone clerk that has made no block yet then asks nobody.

| Other options | Why not |
|---|---|
| Skip the wait, as 0.4.0 did | A lost disk would then sign blocks again. |
| Skip it if the roster came during this process | A new disk with an old venue file gets an old roster in just that way. |
| Compare the block's time with the start's | A clock that is set back would fork the tape. |

`a_tape_that_is_restarted_with_one_clerk_waits_for_no_absent_member` in `crates/node/src/tape/tests` replaces the script.

## State

It is fixed. A node that was itself started after the tape had stopped has no such proof, which is [49.2](49.2-lone-clerk-on-an-old-disk-forks-the-tape.md).
