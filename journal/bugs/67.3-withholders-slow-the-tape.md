# 67.3: Members that keep their batches from some clerks slow the whole tape

The lab on twelve machines showed it at 891fc32b: under `host-only`, confirmation took 1.1 to 2.9 s at p50 in three runs of six, while the clerks were idle. Its grade is Stall. The cause below is fixed, but we have not shown that it was the lab's only one.

**Cause.** A clerk asked for a missing batch only when it had to propose or vote, and then at the nearest clerks in turn, whether or not they had it. The engine handles one proposal at a time, so each cost several round trips. The simulated `hostile` had only false clerks, and no such members.

**Fix.** A leader asks a clerk for a batch as soon as that clerk's report names it. A voter asks the nearest clerk that named it, as soon as the proposal comes (`crates/clerk/src/clerk/fetching.rs`).

| `evencast sim tape --scenario withheld --seconds 21`, seed 1 | p50 | p99 | A clerk sends |
|---|---|---|---|
| Before | 1,021 ms | 2,259 ms | 3.0 MB/s |
| After | 516 ms | 683 ms | 2.3 MB/s |

The two halves were not measured apart.

**A hole beside it, found by reading.** A voter already fetched for a proposal that it had not checked, and put the answer on its desk, which reports what it holds. So one false clerk could have got a batch under a revoked key onto the tape. An answer now reaches the desk only once a third of the clerks have named it. `one_clerk_cannot_make_another_name_a_batch_that_its_node_has_not_taken` in `crates/clerk` plays that attack.

**Test.** `members_that_keep_their_batches_from_some_clerks_hardly_delay_the_tape` in `testbed/clerks/tests/clerks/batches.rs`.
