# 73.6: An archive joins two different tapes

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** A venue of one lost its disk, and began a new tape. Its archive refused that tape until it had wrapped, and then leapt onto it. It served both as one history, in three runs of three.

**Cause.** A checkpoint was judged by its signatures alone, and never compared with the tape that it was to continue.

**Fix.** A checkpoint lists each publisher's head, and what its latest openings built on. Those must be able to follow from the ledger's own heads. On a new tape a publisher opens on nothing, so the leap is refused as a fork. Remembering the first refusal would not have helped an archive that was down until the new tape had wrapped. A checkpoint keeps only 64 openings of each publisher, so the proof is gone after every publisher has restarted that often.

**Test.** `no_ledger_leaps_onto_a_tape_that_was_begun_again` in `crates/tape/tests/rules/certificates.rs`.
