# 213.2: One member's questions for patches that do not exist take the whole tape thread

The fix of [202.2](202.2-an-unseen-fork-makes-members-fetch-whole-blocks.md) caused it, and it is in no release. A tester, a model, found it at 3eebed52, on unchanged daemons beside one altered member. It breaks the promise that colluders cannot stop an honest peer.

**How it shows.** A member sends a node 7,000 `AskBatches` a second. Each has 290 spots, in 40 recent blocks in turn, with an index that no block has. The node's tape thread never rested, in five runs of five. With nine tenths of a core, the median confirmation went from 0.08 s to between 0.3 and 1.1 s. With three quarters it was 3.6 s, and on crowded cores 58 of 70 orders failed. Sent to all four clerks, the questions put the whole venue's confirmations at 1.7 s. As many questions with one spot each take under a tenth of a core and do no harm, and 9908af50 ignores them all.

**Cause.** `Giver::handle_note` (crates/replica/src/patch/giver.rs) calls `Blocks::get` for each spot. That takes the archive's lock several times, and builds the set of awaited blocks, before it looks in its own cache. A question so costs over 150 µs. Its answer is one empty piece, so its price is two pieces, and the purse's pool pays for 5,000 of them a second.

**Fix.** A run of spots in one block takes one look-up, and four look-ups cost the asker a piece.

**Test.** Only a timing shows it, so no test is in CI. With the fix, the script of ba0a2b06 left the median at 0.09 s and the thread 5% busy, in one run.
