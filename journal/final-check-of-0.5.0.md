# The last check of 0.5.0

A model that wrote none of the product listed what the brief and the manual promise, recorded real clients while real daemons failed, and held the records against that list. **No record shows a lost order or a false answer. One promise is broken:** a block can come without its changes of members and its orders' firms ([174.1](bugs/174.1-a-block-after-a-hole-has-no-firms.md)). That is open, so a series in which a node's tape has a hole usually fails.

The daemons were release builds on loopback. They shared ten cores with other tests, which at times left three venues 1.4 cores between them. So these runs say nothing of speed.

## What is promised, and what judged it

[`series.py`](../tests/cases/README.md#random-series) has few orders, many features and overlapping faults. [`load.py`](../tests/record/README.md) has up to 3,000 orders a second.

| Promise | Judged by |
|---|---|
| Confirmed, Accepted, Refused, Retry, Expiry, Turns, Fence | Both |
| Once, Unaltered, InSequence, Numbers, Agreement, Retention, NewHolder | Both |
| OneTape, TapeOrder, Taped, Recovery, Innocence | Both |
| CutOff, Proof, the proofs of blocks, and a writer's firm while it changes | `load.py` |
| Every order has its firm, blocks list the changes of members, and any node gives any roster | `series.py`, newly |
| A late engine starts from an attested snapshot, and reaches the others' state | `series.py`, newly |
| A token keeps to its scopes, writers, rate and connections | `series.py`, newly |
| Prefixes, bookmarks, and a tape that is read from a time | `series.py`, in part newly |
| All of the above through asyncio, and JavaScript's writer, subscriber and reader of the tape | `series.py`, in part newly |
| A venue upgrades while it trades, and the last release's clients work | `upgrades.py`, and `load.py command=` |
| Earlier releases' data opens whole | `tests/operate/upgrade.rs`, which CI runs. It has a venue of each of 0.1.0 (fd5f396), 0.2.0 (44c44f3), 0.3.0 (8dbe794), 0.4.0 (971e8a31) and 475c4788. The first three are named only by release, so they are matched to those commits by version |

`load.py` could not start at all, unless its caller set `EVENCAST_FOUND`, since a first block now needs a permit. That is fixed.

## Whether the runs reach the riskiest new code

| Code | Evidence |
|---|---|
| A clerk's file that refers to its node's log | In the long series, 274 of 394 killed nodes left such a file. The series now cuts the power, which undoes unsynced writes, and deletes a log while it keeps the clerk's file |
| Helper threads | Nodes have `sender.threads` of 2 or 4. In the long series, the helpers of killed nodes had run for 70 s |
| Proposals of two blocks | At a steady load, 100 of 199 blocks came within 3 ms of the one before among 13 clerks, and 1 of 199 among 12. The sizes of proofs, which were tried first, showed no difference |
| Passing over a slow leader | Clerks were paused, starved and given slow disks for longer than its 250 ms. No metric shows that a clerk declines, so this is inferred |
| Fewer digests, and paced repair | Every run has loss, cuts and absences. Neither was counted |

## The records at 30f50dcf

| Run | Seeds | Faults drawn for | Faults and changes | Confirmed | Shown to subscribers | Broken |
|---|---|---|---:|---:|---:|---|
| `series.py --nodes 6` | 11 | 30 min | 650 | 125,049 | 1,697,237 | Only [the recorder](#what-failed-at-30f50dcf) |
| `series.py --nodes 15 --clerks 13` | 21 to 24 | 4 times 5 min | 330 | 122,474 | 2,056,265 | Nothing |
| `series.py --nodes 4 --mib 1`, with faults of disks and processes | 41 | 7 min | 237 | 47,280 | 607,584 | Only the recorder |
| `load.py nodes=5 rate=3000 threads=4 mib=8` | 31 | 5 min | 38 | 326,767 | 3,229,887 | Nothing |
| `load.py writers=1`, with changes of firm | 32 | 200 s | 32 | 13,784 | 52,272 | Nothing |
| `load.py nodes=13 rate=1000 delay=100` | 33 | 200 s | 52 | 158,277 | 4,363,184 | Nothing |
| `load.py`, with the library and commands of 475c4788 | 34 | 150 s | 33 | 87,819 | 2,051,326 | Nothing |
| `load.py nodes=7 rate=1500` | 35 | 200 s | 64 | 257,929 | 6,125,040 | Nothing |

A series counts a retry that is confirmed again, and a drawn step that its own conditions then skip. The long one also restored 228 snapshots, compared 7,037 states of engines, and had 541 forbidden requests turned down.

Seven nodes upgraded from 475c4788 under load, and one went back on the way. They confirmed 174,600 orders with no pause over 0.2 s, and each was on every tape once.

The checkers caught every planted breach: 32 for the series, of which ten are new, and 30, 37 and 19 for the three checkers of `load.py`.

## The records at 97ce2ac8

Three fixes landed after 30f50dcf, so the check was repeated. There was time for only 25 minutes of the long series. Its auctions and stalls also left it fewer orders.

| Run | Seeds | Faults drawn for | Faults and changes | Confirmed | Shown to subscribers | Broken |
|---|---|---|---:|---:|---:|---|
| `series.py --nodes 6` | 51 | 25 min | 433 | 55,103 | 783,562 | 174.1, in 3 blocks |
| `series.py --nodes 15 --clerks 13` | 61, 62 | Twice 5 min | 230 | 86,101 | 1,277,524 | 174.1, in 2 blocks |
| `series.py --nodes 4 --mib 1`, as above | 41 | 7 min | 242 | 52,781 | 656,549 | 174.1, in 3 blocks |
| `load.py nodes=5 rate=3000 threads=4 mib=8` | 71 | 5 min | 68 | 543,803 | 4,576,626 | The archive's reader |
| `load.py writers=1`, with changes of firm | 72 | 150 s | 35 | 15,738 | 74,433 | Nothing |
| `load.py nodes=13 rate=1000 delay=100` | 73 | 200 s | 52 | 125,955 | 2,929,552 | Nothing |
| `load.py`, with the library and commands of 475c4788 | 74 | 100 s | 40 | 78,765 | 1,388,713 | Nothing |

The upgrade from 475c4788 confirmed 175,950 orders, with no pause over 0.1 s.

In each of those eight blocks, the readers' copies differ only in the missing changes and firms. The checker was not loosened for the firms.

The archive's reader failed Readers and ToTheEnd. The disks of both of the archive's sources were unreadable for 3 s, while their tapes of 2 MiB wrapped. So the archive lacks six blocks and says so, as [its page](../docs/archive.md) describes, and the recorder's reader waited there. Other readers had those blocks. That check is unchanged too.

No record bars a member, so none tests the fix of 160.2. Later commits were not recorded.

## What failed at 30f50dcf

- **A block came without its changes.** A node was away for 41 s, while its peers' tapes of 512 KiB wrapped, so its own tape had a hole. It works out a block's changes from the roster of the block before, so it left them out of the first block after the hole. The manual said that only an earlier release does so, and the recorder believed it. Four readers of the tape died of that in the long series and two in the short one, which the checker reported as NoCrash and Recovery. Other readers had every block, so all else was judged. The manual now says it, and the checker allows it in that one block and nowhere else. That was too kind to the product: once the readers lived, they showed that the firms are missing too, which is 174.1.
- **A writer that is opening fails with "the lease has lapsed"** if its node has already retired the blocks that it must read. That came once, in JavaScript, with a tape of 256 KiB. Python's code does the same. The words mislead, and the opening may have fenced the last writer, but no order is affected. The recorder now opens again, as its Python writer always did.
- **The recorder cut a JavaScript reader's last line short** when that exited. It now flushes first.
- **The checker first expected an order to have the firm from before its block's changes.** The product is right: a block's roster is in force from that block on.

## Recovery

At 30f50dcf, five times a series did not recover within 20 s, and every one did so later with no restart of the tape. One was the known stall of a clerk with a new disk while another of four is down (7.2). In the other four, all clerks were voting, and the tape was up to 13 s behind. Those came in the minutes when the cores had up to 14 runnable threads each, and the recorder itself was up to 110 s behind. The slowest took 211 s, among 15 clerks. No later run had one, so starvation is the likely cause, but it was not proved.

At 97ce2ac8 that happened four times, each while a clerk was down. Twice another clerk had a new disk (7.2), and twice another of four had its key revoked (68.1). The tape went on once the absent node was started.

Two earlier records at 475c4788 had each stalled once, with `load.py seed=90102` and `seed=90103`. Both were played again with the same options at 2b8cee2e, with 53 and 107 faults, and neither stalled. A seed does not replay exactly, so they remain untraced. The second had said that it needed 3 of its 3 clerks, after a revocation among four. So did both cases of 68.1 above, which makes that its likely cause.

## Changes to existing tests since 2479c4be

One test is weaker in one respect. `backlogs.rs` used to bound the tape's lag whatever the clerks' backlog, and now asks that no order be late and that the lag be no longer than the backlog (544894ed). That trade is now among the manual's conditions. The capacity in `overload.rs` rose from 160 to 190, which is a heavier load under the same limits. The example book no longer drops an order that is sent twice, and its test went with that. The records bear out that the tape has a retried order once, but a client that sends again outside the conditions of Once now trades twice there.

## What was not checked

- Fairness, Surveying, NeverEarly and CatchUp's 10 s, nor the brief's 4,000 nodes and 20,000 orders a second. They need routers or quiet cores, and [the figures](../docs/figures.md) have them.
- False members or clerks, so no member was barred. Nor wrong clocks, TLS, posts or a restart of the tape.
- That shares divide an overloaded venue in proportion. They were only set, during faults.
- Admissions by a provider's statement or by several signers. One signer admitted each member.
- An upgrade under load from 2479c4be.
