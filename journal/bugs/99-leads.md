# A test of the fixes to clients' answers and to an order's place

A tester, a model, tried the changes from b88321ad to 23bceb8e on real daemons, on an overloaded machine. It found [99.1](99.1-writer-repeats-its-understudys-turns.md), [99.2](99.2-unsent-turn-defeats-the-understudy.md) and [99.3](99.3-understudy-renews-for-a-writer-that-is-gone.md). After their fixes, the script of 99.1 passed twice, and that of 99.3 once.

## What held

- **79.7.** A lease of 2 s outlasted one long call, many short ones, a call just after an order, and a call beside a quoting thread, each in eight trials of eight. No child process was left. A lease of 1 s lapsed in 7 of 16 such trials while the machine was so busy that orders took up to 5 s. I did not trace those.
- **74.9.** After the tapes had wrapped, and a kill, a stop or two kills, 60 retries of 60 got their first outcomes and numbers. Of those, 15 had expired, and 15 had the trader's own ids.
- **3.1.** A brief cursor marked an abandoned order's retry as a whole one did, in three runs of three.
- **93.2, 93.3, 93.5 and 94.1.** Each first script and its control passed once, the last behind nginx.
- **83.18.** With an altered hash in the cursor, Python and the command both told `abandoned`, and marked the repeat. No real publisher signed two histories.
- The Python subscriber and `publish --writer` of 971e8a31 worked at a new node.

## An order's place

These are an earlier tester's six scripts. They first ran three at a time, beside my other venues. Small-step and busy-auction runs failed then, so I ran both again one at a time, on both builds.

| Case | Three at a time | Its control | Alone, with its control |
|---|---|---|---|
| A lopsided route | Passed, with 6 of 200 orders late | Passed | |
| A post on a lopsided route | Passed, with 6 of 81 late | Passed | |
| A stale quote after clocks are set | Passed | Passed | |
| Two clerks return | Passed | Passed | |
| A busy auction | Passed, with 162 of 860 late | Failed, with 1,333 of 2,800 late | Both passed on both builds |
| A small step of a clock | Failed, with 313 of 3,511 answers first | Failed, with 198 of 3,686 | Both passed on both builds |

Load is the likely cause of the failures, since the controls failed. The node said `degraded` in each. The busy auction passes because the node refuses about 1,940 orders of 2,800, on both builds.

## The changed tests

| Test | Judgement |
|---|---|
| Two lost disks, in `test_cursor.py` | It is stricter. |
| `fixtures/cursor.json` | It only gains `confirmed`, and the released cursors keep their own fixtures. |
| A cursor learns what is final, in `test_writers.py` | It checks the same things, but at `live` and not at the last order. That is slightly looser, and follows from the new message. |
| Both tests of `diverged` | They are as strict for a cursor of 0.4.0. A new cursor is no longer refused, which changes the promise. See the first lead. |
| The expected failure of 3.5 | Its old case now passes with a stricter assertion. The rest is shown only on the search, with no client. |
| The expected failure of 74.9 | It still asserts the right outcome, for a lost disk. |
| The test that moved to `finality.rs` | It has the same cases, and is as strict. |
| The last survivor, in `spread.rs` | The old test asserted the hole. The new ones are stricter about capture. Two survivors of seven no longer pass a removal on, which is a real cost. |

## Leads

- If a cursor's last order is final and differs from the node's, the subscriber never fails and never gets an order. Python had 579 events in 3 s, in rounds of three for each connection, so it hardly waits. The command loops too. I showed it only with an altered cursor. A restart of the tape could perhaps cause it.
- By reading, `restart` and `gap` move a cursor's `confirmed` without the tape's word. I could not make a node open while an earlier order was kept from the clerks.
- By reading, an understudy leaves a paused node only after `silence_limit_s`, which is longer than the default lease.
- I only read the changes for 3.11, 83.11 and the late retries of 3.5. I did not try 77.8 among seven clerks, or a false clerk.

## What became of the leads

- The loop is [106.1](106.1-diverged-subscriber-spins.md).
- By a second reading, `restart` is sound. A node shows an opening only once it is final, and all before it is then final too. A `gap` moves `confirmed` only for the marks of retries, and does not confirm a writer's copies. What it can hide is 11.3.
- The understudy did stay at a paused node, in eight trials of eight. [Its second design](../understudy.md) mends that.
