# Trying to break the fixes to the clerk and the desk

A model read the fixes of bugs 180.1 to 180.8, 181.8 and 181.9, and tried the desk's on real daemons for half an hour. Four clerks and one honest member ran unchanged. False members ran with `tests/open_bugs/member_finds/false-frames.patch`. The cores were shared, at times among over 100 runnable threads.

**What broke.** One member [displaces orders that a third of the clerks had on time](bugs/194.1-a-member-makes-a-witness-an-outlier.md), and [standing openings cost every clerk](bugs/194.2-standing-openings-slow-the-tape.md).

**What held.**

- No honest member was barred in 24 rounds of crashes, lost disks and old disks under load, with partial cuts and paused clerks. In twelve of them, two clerks and a member ran 8faa7a69. Three clerks' replays had each confirmed order that was checked, which was all but the last 2,000 of each run.
- For 70 s a member gave random sets of clerks random trees of openings, orphans and batches, dated from 1 s ago to 100 s ahead. No daemon ended, all 700 honest orders were confirmed, and the longest took 2.5 s. That run had no control.
- By reading, a desk's proof passes the same checks as any other fork, and an honest block cannot pass the limits on writers' changes or on rounds.

**Wrong turns.** The first scripts for 194.1 showed nothing for sure, since the busy machine displaced as many orders as the member did. A long hold and a control within each run cured that. Batches that came 400 ms early had no effect, and reached the tape on time, so other clerks must have fetched them in time.

**Leads that nobody has run.**

- No false clerk was run, and neither were the replica's guards or a colluder's replay of an honest member's batches.

The other leads became [199.3](bugs/199.3-a-true-leader-is-charged-as-a-stranger.md), [199.4](bugs/199.4-notices-are-dropped-after-the-time-is-set-back.md) and [199.5](bugs/199.5-a-proposal-outgrows-what-a-member-takes.md).
