# 203.3: A member that is never barred keeps others fetching whole blocks

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered member. It is [202.2](202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md) without the bar, so one member can keep it up for ever.

**How it shows.** Ten times a second, a member gives the clerks a batch of one order, and another member an empty batch with the same end. An honest publisher sends 400 KB a second meanwhile. Each row is one run, and a second with 40 ms had a median of 1.81 s. The table gives the confirmations at that other member.

| Links, each way | Median before | Median | Longest |
|---|---|---|---|
| 40 ms | 0.63 s | 1.55 s | 2.9 s |
| 100 ms | 0.98 s | 2.60 s | 4.6 s |
| 100 ms, with the clerks' batch in place of the empty one | 0.98 s | 0.99 s | 1.1 s |

**Cause.** The stream takes the empty batch as an opening, so the brief of each such block fails to expand, and the node fetches the whole entry. A fork with an empty batch only counts as abandoned. Its publisher is therefore never accused, and `Entry::carried` (crates/replica/src/entry.rs) does not put its batches in the brief. By reading, it can do this to all members at once, which in a large venue is the load of 202.2's second row.

**Fix.** [Patches](../patches.md) cover it, since they do not ask why a batch differs. The member now fetches one batch for each such block, two round trips later. With links of 40 ms, on a calm machine, its median went from 0.63 to 0.79 s under the attack, in one run, and it was sent no more than before the attack.

On an overloaded machine the same script gave 1.1 s against 0.78. Its traces showed two faults of the patches, which are mended: an answer that came over 50 ms late was thrown away, and a block with only the false member's batch halted the comparison.

With both mended it went from 0.65 to 0.75 s. Among clerks of release 0.5.0 it was 2.2 s, and at a member of that release among new clerks 2.9 s, with every order confirmed. Each is one run.

**Tests.** `a_series_of_forks_costs_two_round_trips_and_no_more` and `answers_that_come_late_still_count`, in the replicas' tests.
