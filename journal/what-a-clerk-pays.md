# What one clerk may cost another

**The problem.** One false clerk stopped the tape with 2.4 MB/s, and another slowed it to seconds with 272 KB/s ([180.4](bugs/180.4-a-false-clerks-notes-stop-the-tape.md)). The gate counted messages, and the work was elsewhere.

**The options.** Only the chosen ones were built.

| Option | Why, or why not |
|---|---|
| Charge the processor time that each peer really causes | Most of the work is done later, inside the engine or a turn that serves all peers. Runs would also no longer repeat |
| A price for each note, piece, row and byte, in one account | Chosen. The prices are in `crates/clerk/src/clerk/gate.rs`. An honest peer at the link's full pace pays about half of its time |
| Charge each further look for a row to that account too | By arithmetic, an honest page of 24 reports with thousands of late rows would shut its writer out, votes and all, in just the backlog that needs it |
| Never look again once a message is doubted | A writer that is congested answers no doubt, and the reader would then wait 2.5 s for batches that it has |
| Separate budgets for work that only saves time | Chosen. A peer that is over one is still heard |
| Refuse proposals from a clerk that does not lead | A clerk that is a few views behind would refuse the true leader. They cost 32 times as much instead, and shut their sender out for 8 s at most |
| Refuse a padded proposal | Clerks of the last release would vote for it, and the rest could then never fetch it. Its own encoding is kept instead |

**What it gives.** These are simulated, on a busy machine. One clerk of four sends the leader up to 23 MB/s for 2 s. The work is the leader's processor time, of which about 100 ms is its usual work.

| It sends | Work | Peak heap of the whole simulation |
|---|---:|---:|
| Empty first pieces | 104 ms | 2 MB |
| Empty last pieces | 272 ms | 2 MB |
| Answers with eight million empty batches | 146 ms | 29 MB |
| Short reports of 16,384 prints that fit nothing | 220 ms | 24 MB |
| Short proposals of 65,536 rows, which 128 reports each name | 184 ms | 9 MB |
| Proposals of two million changes of writers | 141 ms | 55 MB |

Before the fix, the empty first pieces took 24 s.

The prices are a few times the measured work, and do not fall with the number of clerks. So ten false clerks of 31 can still take most of a core between them. That is not measured.
