# 74.9: after a start or a lost disk, a retry is unknown if its block has left the tape

The developer, a model, saw this while fixing [74.2](74.2-retries-get-no-outcome.md).

**How it shows.** An order with an expiry is confirmed. Its node restarts, and its tape retires that block, both within 90 s. A retry then ends as unknown, where the promise Retry gives it its number. Nothing is published twice, and no outcome is false. It takes a tape that holds under 90 s, and the default holds at least seven minutes at the full rate.

**Cause.** The node kept outcomes only in memory.

**Fix.** While its tape may hold under 160 s, a node writes the outcomes of that time to the file `outcomes`, twice a second, on a thread of its own. It also goes back once through its own orders of the last 160 s, and reads the block of each that it has not judged. That covers a crash before a write, and orders that were placed while it was down.

The file has a hash, and names the last restart of the tape. If either is wrong it is ignored, and the answer is unknown again. A node with the default retention never writes it.

| Option | Why not |
|---|---|
| Keep 90 s of every tape | A small tape would take up to four times its stated size, and it must give way to the log on a short disk |
| Write the file always | It adds two syncs a second to the disk that accepts orders, where the tape already answers |

**Tests.** `an_outcome_outlasts_both_its_block_and_a_start_of_the_node` and the two after it, in `crates/api/src/outcomes.rs`.

## After a lost disk

That fixed a restart, and the rest was called a limit. Within the tape's size, no fix is possible for a node that has lost its disk, or that was away until every peer had retired the block. Only that block says whether the order expired, and no disk has it. Unknown is then the only true answer.

That argument takes the tape's limit in bytes as given. If peers kept 90 s of blocks whatever that limit, a new disk could fetch the block. We built that as a trial: no file of the tape was retired within 90 s of its last write, and a new disk fetched all that its peers had. Four real nodes had tapes of 8 MiB, took 16 MB of orders, and one then lost its disk.

| Tape | Retries after 33 s that got their number | A peer's tape |
|---|---|---|
| As released | 0 of 3 | 6.5 MiB |
| With the floor | 3 of 3 | 16.6 MiB |

So the floor worked where the disk had room. The trial was not kept, because it let the tape grow without limit, into the room that the log needs for accepted orders. The script `reader-is-told-too-old-when-its-archive-restarts` also failed its set-up, since the tape did not wrap in time.

A model that audited the promises of 8faa7a69 reopened it, since a floor with a cap was untried. [The tape now has that floor](../the-tapes-floor.md), and waits at its cap. So every node keeps a block for 90 s, which is as long as a retry is promised its number. A new disk that fetches the whole tape now tells the outcome.

## A new disk that leaps

It stayed open where the new disk leaps, as it does in any venue of over 1,000 blocks. It then fetched older blocks only until it held three quarters of its tape's size, though its peers had more.

The developer, a model, nearly closed it. Two cases passed, with retries 5 and 65 s after the quotes, but both had the quotes at the tape's start. It failed once the tape was a minute long before the quotes.

After a leap, a node now also awaits the last 1,800 blocks, which are at least 90 s, and each until it has retired it. They are young, so they may outgrow its retention up to a quarter of the disk. Ending that search at the first retirement, as was proposed, would be too soon, since the new disk's empty first segment goes first. Only seeking them was not enough either: one retry of three on real daemons was still told `unknown`, since a block that is not awaited counts as too old meanwhile.

`a_new_disk_fetches_the_young_blocks_though_they_outgrow_its_retention`, in `crates/replica/tests/replicas/floor.rs`, fails without it.
On real daemons, the script that had shown it passed in the six of eight runs that got through their set-up on a busy machine. It is deleted.
