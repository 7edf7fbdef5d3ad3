# Checking the fixes of replays, archives and permits

A tester, a model that had written none of them, tried these fixes on real daemons: 113.1, 124.1 to 124.4, 100.1, 117.1, 117.2, 11.3 and the [founding permit](founding-permit.md). It used a debug build on a busy machine. Each case ran once before its fix and once after, unless a count is given. The cases that last are in replays.py, archives.py and strays.py of tests/cases.

## What broke

| Bug | What | State |
|---|---|---|
| [128.1](bugs/128.1-returning-majority-outruns-the-holder.md) | A false `gap` when half a venue returns | Fixed |
| [128.2](bugs/128.2-restart-at-block-0-is-a-permit-for-ever.md) | A second tape from a backup whose roster restarts at block 0. The permit had made this worse | Fixed |
| [128.3](bugs/128.3-races-fill-an-archives-own-link.md) | An archive on a stalling link falls behind for good. The fix of 117.1 had caused it | Fixed |
| [128.4](bugs/128.4-full-archive-serves-given-up-blocks.md) | A full archive serves given-up blocks | Fixed |
| [128.5](bugs/128.5-taken-back-blocks-leave-another-tape.md) | Nodes and archives serve a replaced tape after a restart that takes blocks back | Fixed |

My first case for 128.3 had two stalls of 3 s. It failed while the machine was overloaded and passed afterwards, so it proved nothing. Frequent short stalls showed the bug on a calmer machine, beside the old release.

## What held

| Tried | Result |
|---|---|
| A replay at a node that is cut off for 2, 8, 20 and 100 s, deaf for 8 s, mute for 8 and 20 s, or in a minority for 20 s | Every order, and no `gap` |
| The same for 40 s while the venue trades, healing to a loss of 10% | Every order. Heartbeats came throughout |
| A loss of 5, 20 and 35%, with the publisher or another peer as the only holder | Every order. 40 kB took up to 0.8, 6 and 14 s |
| A publisher that never returns | `gap` and `live` after 3.5 s. In a venue of three, 3.6 s |
| Half a venue down, or one node of two | The replay waits, with all its chains, until they return. Another subscriber with a recent cursor is not held up |
| An archive killed at each `mkdir`, `rename`, `ftruncate`, `fsync` and `fdatasync` of a cut back over two files, up to the eighth of a kind | Every standing block, by its hash, and the files set aside |
| Its oldest file, all its files, their folder and its data directory deleted in turn | It had every block again, also after a kill |
| A stray before a gap, after 1 and 66 starts of its publisher | No replay shows it, at its holder, after a restart, or at a new disk. `/v1/batch` gave it before 124.4 was fixed, and not after |
| Root runs `submit` or `permit` with a umask of 077, and another user runs the node from a folder that it cannot write | The venue starts, and the permits are deleted. A second `submit` writes none |
| A rolling upgrade from 475c4788 with a lost disk, and a trial's first change during or after it | No permit is needed |
| Three permits among four clerks | The tape begins, and the fourth clerk votes |
| Restored founders while later members run | They join the one tape |
| A thief replaces an unsigned venue's file, and plants a key beside it | Running and restarted nodes refuse it, as do `export`, `validate` and `found`. A node with an empty disk takes the file, but its peer does not take it from there |

## Rough edges

- A trial that is stopped, upgraded, and given its first change before it has run on the new release needs `venue permit` at each node. The nodes refuse to start, and say so.
- If one founder of three lacks its permit, only that node's `status` says so.
- A permit for first signers stays in a running node's data directory until its next start.

## The tests that those fixes changed

| Test | As strict as before? |
|---|---|
| holders.rs, `what_a_subscriber_would_miss…` | No. Its row with half the venue down was replaced. It is back: the replay must wait, and end within the old 5 s once a majority answers |
| The store's asks.rs | Yes. It still counts exactly, and replays.rs now holds the limit on waiting |
| The mended archive's script | Stricter. As a case, it now compares every block |
| `MemoryStore` | No assertion changed. It drops doubted batches where the log withholds them, so it proves only the core's part. The cases of strays cover the whole |
| old_rosters.rs | Narrower, since the sign that it checked is gone by design. It still demands that every order is refused, and permits.rs checks the new sign |
| The two expected failures, now in permits.rs | No. They had demanded a refused order, and their successors only read one `status`. They now offer an order for 6 s, and then check the tape again |
| signers.rs | No. With 3 of 3, the threshold alone needed the key that nobody holds. It is now 3 of 4 |
| upgrade.rs | Nearly. The new clerks had no permits, which alone kept them from beginning a tape. They now have them |
| proposals.rs, trials.rs, archive.rs | Yes. They only gained the manual's new steps, or a threshold that is allowed |

## The upgrade tests that failed under load

Both failures that left a log were `fenced`. The test's writer had the usual lease of 1 s, and at a load of 890 the tape stalled for longer, so the product was right. The lease is now as long as the command's timeout. The guess about a stale `status` was not the cause, but it could have become one, so the test now reads on until the order is there. It makes the same comparison as before.
