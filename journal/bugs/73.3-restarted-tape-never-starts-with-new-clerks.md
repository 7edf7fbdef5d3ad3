# 73.3: New clerks cannot join a tape that the signers have restarted

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Three of four clerks were gone, and the tape had retired block 0. The signers replaced them and restarted the tape. The new clerks stayed at block 0, in three runs of three.

**Cause.** A joiner believed a checkpoint only of the last two committees, or with a third of present keys. Each roster had made a committee, and the old keys had ended.

**Fix.** A checkpoint is believed if a restart names its block. A joiner that cannot believe an offer now asks for the very end of the peer's tape, which is the one that a restart names.

**Test.** `the_checkpoint_that_a_restart_names_is_believed_whatever_became_of_its_clerks` in `crates/tape/tests/rules/certificates.rs`.
