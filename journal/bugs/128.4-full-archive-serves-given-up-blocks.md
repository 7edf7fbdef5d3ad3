# 128.4: An archive with a full disk serves blocks that it knows are given up

A tester, a model, found it on real daemons.

**How it shows.** The signers restart the tape while an archive's disk is full. The archive checks their roster, and goes on serving the given-up blocks and their orders until there is room.

**Cause.** It takes up a roster only once it has saved it.

**Fix.** The vault is told of a roster that could not be saved, and shows only what that roster leaves standing. It still moves no file until the roster is on disk.

**Tests.** `a_restart_whose_roster_the_disk_has_not_taken_hides_the_given_up_blocks_at_once` in crates/replica/tests/replicas/vaults.rs, and `archive_cuts_back_on_a_full_disk` in tests/cases/archives.py.
