# 72.2: A torn sector could cost a clerk all of its votes

A reviewer of the design, a model, found it by reading. Its grade is Stuck, and it is fixed.

**How it would show.** Each save wrote the head of `clerk.log` again, in the same sector as the first record. A power cut that spoilt that sector left no record readable, since each checksum covers those before it. The clerk then waited for every other clerk. Its folder was also made without a sync, so a power cut could make a clerk that had voted look new.

**Fix.** The file has two heads, each in a sector of its own, which are written in turn. The folder's name is synced, as are those of the tape and the archive.

**Cost.** The file is 8 KiB longer, and has a new format. A file of release 0.4.0 opens whole, and the first save converts it.

**What is left.** An append still shares a sector with the end of the record before it. If a disk spoils that whole sector, the clerk finds the damage, and keeps the earlier records.

**Tests.** `a_sector_that_is_spoilt_while_its_head_is_written_costs_no_vote`, `a_log_with_one_head_opens_whole` and `what_was_saved_survives_failed_syncs_and_a_power_cut` in `crates/clerk/src/store/log.rs`. No test shows the sync of the folder, since the test disk does not lose names.

A second model put both heads back in the first record's sector, and saw the first test fail.
