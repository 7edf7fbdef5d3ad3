# 160.2: Clerks waited for the batches of barred members, and the tape stopped for 12 s

A simulation found it, in the search for the cause of a stall among 1,000 daemons at 30f50dcf. The code was the same at 475c4788. It is fixed, but **it does not explain that stall**, which came again with the fix. That is [160.3](160.3-the-tape-stops-when-many-are-barred.md), and it is open.

**How it showed.** Six simulated members were barred while the leader was stopped for 1 s, and the tape fell 14 s behind.

**Cause.** A clerk that lacks a batch for one block of a proposal also asks for all that it lacks for the later blocks, to save round trips. It then waits until it has them all. But the reports that were made before a chain was closed still name that chain's batches. No block needs those, every desk has dropped them, and none takes them again. So a leader that lacked any other batch waited until its view ended, and the next leader met the same reports. Only the reports that the clerks make afresh after 12 s ended it. Closing the chain of a member that has left takes the same path.

**The fix.** A desk no longer says that it lacks a batch of a closed chain. That also frees a clerk which was already waiting when the closure became final. No message, file or rule of the tape has changed.

## What it takes

The table gives the tape's worst lag in the 15 s after six members are accused, in virtual time. Each cell has the range of four runs, among 7 and 13 clerks, on two seeds. Ten other members keep their batches from two fifths of the clerks throughout. In the first two rows, many copies of nine more members come up to 3 s late.

| Those batches are | The leader stops for 1 s | Nobody is barred | Six are barred | Six are barred, with the fix |
|---|---|---|---|---|
| On time | No | 0.3 to 0.5 s | 0.3 to 0.5 s | |
| On time | Yes | 1.0 to 1.2 s | 1.0 to 1.2 s | |
| Late | No | 0.5 to 0.7 s | 0.5 to 0.7 s | |
| Late | Yes | 1.2 to 1.9 s | 14.2 s or more | 1.2 to 2.1 s |

So it needs three things at once: a closure, a backlog of reports that were made before it, and batches that a leader finds missing only when it builds. It fetches those that were on time as the reports come. My first attempts withheld or delayed batches for at most 3 s, and the worst of 25 such runs lagged by only 1.6 s. No earlier simulation of the clerks alone had barred a member.

The reproduction looked so like the daemons' stall that I took it for the same fault, and dropped my other guesses: forked batches, the rule that a batch is asked for only once, and proposals that outgrow their timeouts. That was wrong, and none of them is ruled out for 160.3.

## Not explained

The first run of 1,000 daemons also refused most orders from second 67 to second 70, after a partition had healed at second 60. The cheats had been barred long before, so this fault is an unlikely cause.

## Test

`barring_members_during_a_backlog_does_not_stop_clerks_that_lack_other_batches`, in `testbed/clerks/tests/clerks/batches.rs`. Without the fix, the tape is 3.75 s behind after 4 s.
