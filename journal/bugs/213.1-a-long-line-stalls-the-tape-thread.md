# 213.1: One member's questions make a long line, which stalls the tape's thread

The fix of [211.1](211.1-a-returning-member-overfills-a-link.md) caused it, and it is in no release. A tester, a model, found it at 3eebed52, on unchanged daemons beside one altered member. It breaks the promise that colluders cannot stop an honest peer.

**How it shows.** The nodes have `sender.link_mbit_s = 100`. A member asks one of them for a window of patches and a window of whole entries, 600 times a second, which is about 120 KB/s. That node's tape thread never rested again, in three runs of three. Its median confirmation went from 0.08 s to 0.45, 0.7 and 7.5 s, by how much of a core the thread could get, and in the last run 34 of 100 orders failed. With the same number of identical questions the median stayed at 0.1 s, in two runs, as it did in one run of 9908af50. Questions for patches alone took 60% of a core.

On the default of 10 Gbit/s the same happened in three runs of five, which were those on the most crowded cores.

**Cause.** `ReplicaSender::pass` (crates/node/src/tape/replica_sender.rs) compares each new piece with every piece in that peer's line, to drop repeats. Each purse lets one peer have over 10,000 pieces a second, and a line is kept for a second. Four fifths of the node's samples were in that comparison. A turn also lets out only 1 ms of the link, however long it has taken, so a long line makes long turns, and those make a longer line.

**Fix.** Each line has a set of its pieces. I had reckoned a line at 256 notes when I chose the scan, and did not reckon again when I dropped that cap.

**Test.** Only a timing shows it, so no test is in CI. With the fix, the script of ba0a2b06 left the median at 0.09 s and the thread 20% busy, in one run.
