# 105.2: A clerk that cannot open its file says that it is healthy

A tester, a model, left it as [a lead](94-leads.md).

**Cause.** A node's `disk_ok` spoke only of its log. The venue was a clerk short, and no alert said so.

**Fix.** `disk_ok` is now false while the clerk cannot start or has failed, and while the tape's disk reads nothing ([102.3](102.3-healthy-on-a-dead-disk.md)). Other nodes still count that clerk in `evencast_clerks_up`, which says only that it answers.

**Test.** `a_clerk_that_cannot_open_its_file_says_that_its_disk_fails` in `tests/operate/tape.rs`.

## State

It is fixed.
