# 140.1: a late retry was published again after a node with a small log was killed

A model found it in one run of `tests/cases/series.py OUT --seed 1 --nodes 6 --seconds 120`, shortly after 8a6a5d01. A seed does not replay exactly. It is fixed. By reading, release 475c4788 has it too.

**How it showed.** Node 3 had a log of 2 MiB. The series never touched its files, and only killed it with SIGKILL. After its last start it published a trader's retry as a new order, 99 s after the first copy, which was on the tape. The retry's id was a library's, and told its age correctly.

**Cause.** The interface takes the first accepted mark for the moment at which the core has read its ids, and trusts the core to know every order from 90 s before then ([74.3](74.3-timely-retry-publishes-twice.md)). But a starting node first sends the batches that its log has held back, and that raised the mark too. The core reads its ids only once its opening is final, and retention goes on meanwhile.

| Seconds after the first copy | What the record shows |
|---|---|
| 72 | The node starts. It sends 54 orders that were held back. The tape has stopped, so it cannot open. |
| 94 | It still refuses orders. Its log now begins 1 s before the first copy. |
| 99 | It opens, and reads its ids from a log that has just retired that copy. The interface credits it with about 115 s of ids, finds nothing in the log, and calls the retry absent. |

So it takes a kill with orders held back, a slow opening, and a log that holds only its least 90 s.

**A wrong guess.** The node also reported damage at that start, and we first thought that `Past::read_to` had read past it. That report was false ([140.2](140.2-a-kill-after-retention-looks-like-damage.md)), and concerned an older part of the log. The first copy was still retained 22 s later.

**Fix.** The core gives no accepted mark until it is open. No client waits for one before then. Such a retry is now refused as `old_id`, and ends as unknown.

**Test.** `a_start_that_sends_held_back_orders_gives_no_accepted_mark_until_it_has_read_its_ids` in `crates/proto/tests/venue/restarts.rs` fails without the fix. The tests of 74.3 cover what the interface does with the mark. The whole sequence was not replayed on real daemons.
