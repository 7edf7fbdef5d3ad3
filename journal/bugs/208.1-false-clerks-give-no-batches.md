# 208.1: False clerks that name batches and give none put the tape seconds behind

A tester, a model, had it as a lead at 8faa7a69, and a simulation has since shown it. It has not run on real daemons.

**How it showed.** Thirty members give their batches to four false clerks of 13 and to one honest one, so each counts. The false clerks answer no request. The tape was 7 s behind after 8 s, and 12 s after 16 s. If they answered, it was at most 0.75 s behind.

**Causes.**

1. A clerk that fetched by a short name always asked the nearest clerk that had named the batch, and remembered no failure.
2. A leader asked whoever's report came first, and nobody else until that one was overdue.
3. Clerks were ranked by the time of their last failure. Honest ones fail now and then, so a false one that had not been asked lately came first again.
4. If only false clerks had named an ancestor, only they counted as its holders, and not the honest one that had named its child.

**Fix.** Each failure adds a minute to a clerk's debt, which time and good answers pay off (crates/clerk/src/clerk/repute.rs), and every kind of fetch goes by that. The third try for a small batch goes to all who have named it. [badly-served-batches](../badly-served-batches.md#clerks-that-give-nothing) has what each part gains.

A short proposal's reports cannot be checked until its rows are known, so a false leader could put made-up rows in an honest clerk's report. A failure to give those therefore counts only against the message's own writer. The false clerks are found out later for that, and the first lag is 2.4 s where it was 1.6 to 1.8 s.

**What is left.** A false clerk still costs a wait for its answer about once a minute, and a batch with one far holder costs the leader and the voters a round trip each.

**Test.** `false_clerks_that_name_batches_and_give_none_are_soon_asked_last`, in testbed/clerks.
