# 203.3: A member that is never barred keeps others fetching whole blocks (open, no test in CI)

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered member. It is [202.2](202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md) without the bar, so one member can keep it up for ever.

**How it shows.** Ten times a second, a member gives the clerks a batch of one order, and another member an empty batch with the same end. An honest publisher sends 400 KB a second meanwhile. Each row is one run, and a second with 40 ms had a median of 1.81 s. The table gives the confirmations at that other member.

| Links, each way | Median before | Median | Longest |
|---|---|---|---|
| 40 ms | 0.63 s | 1.55 s | 2.9 s |
| 100 ms | 0.98 s | 2.60 s | 4.6 s |
| 100 ms, with the clerks' batch in place of the empty one | 0.98 s | 0.99 s | 1.1 s |

**Cause.** The stream takes the empty batch as an opening, so the brief of each such block fails to expand, and the node fetches the whole entry. A fork with an empty batch only counts as abandoned. Its publisher is therefore never accused, and `Entry::carried` (crates/replica/src/entry.rs) does not put its batches in the brief. By reading, it can do this to all members at once, which in a large venue is the load of 202.2's second row.

**Options.** A brief could carry the batches of a member that has lately had a fork of either kind. A stream could also take no empty batch before it is final, which would end the trigger of [203.1](203.1-copies-to-a-third-stop-the-tape.md) too. The salted sums of 202.2 would cover it as well.

**Test.** `tests/open_bugs/t3member_finds/empty_twins_delay_confirmations.py`.
