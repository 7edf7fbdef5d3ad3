# 98: What held in the log, the clerks, the rosters and the time, and the leads

A tester, a model, tried to break the fixes from b88321ad to about 1411796d on real daemons, on a very busy machine. It found 98.1 to 98.4.

## What held

| Test | Result |
|---|---|
| A node accepts orders that no peer gets. Its segments are then zeroed, cut, deleted, unreadable or stale, over up to three starts. Five rounds were in a venue of one. | In 57 rounds, every accepted order was shown once under its number. |
| All four nodes' logs are damaged at once, after a lost disk and a revocation. Release 0.4.0 began six of the eight venues. | In 24 rounds, every replay was whole, with no gap. |
| Orders fill disks of 8 or 12 MiB, with or without a restart. | All 3 venues confirmed orders again by themselves. |
| One host's clock is wrong at a time, with restarts and reboots, among three or four clerks. | The time was right after all 25 steps. |
| The venue file is a link, is read-only, or has a comment. | In one run it followed each roster, and kept its link, mode and comment. A file that is a mount point stayed old, and the log said so. |
| Random series of faults and rosters. Four began with an upgrade from 0.4.0, and three mixed the releases. | In 15 series with 775 steps, no confirmed order was lost or doubled, and all readers had one tape. |

## What the series flagged

- There were three stalls. One fits 4.11, and one is 49.2. In the third, a joiner that ran 0.4.0 got no tape until a clerk came back. We did not trace that.
- Three nodes ended with missing blocks that every peer's small tape had retired. Both archives of one series lacked 81 blocks, probably for the same reason, and a reader there was refused.
- A reader that asked for the tape from now on was told `too_old` five times. Four were in series that mixed the releases. The other was at an upgraded node, a second after a pause in which its peers' tapes had wrapped.
- Once, no subscriber was told `key_replaced`. The new key's node had been killed at its start, and was later removed.

## Changed tests

We read the changes to the tests of the venue's time, of gaps and jumps, of the rosters' spread, and of the store's crashes, damage and retention. They are as strict as before, with three exceptions.

- A small disk now keeps 2 MiB of unconfirmed batches where it kept 4, and a removal need no longer spread between two survivors of seven. Both are recorded costs.
- In `one_peer_can_name_a_signed_batch_for_a_subscribers_gap_and_all_of_them_no_other`, peers now lose one more batch, since the tape's word is enough for the last.

We did not read the changes to the store's tests of sole copies, or to the clerks' tests.

## Leads

These come from reading, and none was run.

- The first fix of 98.1 drops the offset only if the clock has passed the saved time. A reboot that mends a slow clock only roughly would still add the whole offset.
- Clerks whose clocks are fast before any block is made now keep that lead too.
- The clerks "in office" who vouch for a roster are those of a node's own last block. After a restore they can be a former committee of three or fewer, of which one is enough.
- Each tape on a shared disk claims half of the free room, and no longer gives any back.

The lead about the clerks in office is [107.4](107.4-former-clerk-vouches-after-a-restore.md). The joiner's stall did not show again when two joiners of each release started while a clerk was down, in one run on a tape that had not wrapped.

## What became of the leads

- The reader that was told `too_old` after a pause is [105.3](105.3-reader-from-now-after-a-pause.md).
