# 73.16: An archive ignores the venue file that it asks for

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** A venue named signers, and later changed a clerk's key. Its archive stopped, and asked for a newer venue file, which it had.

**Cause.** It read the file only at its start.

**Fix.** It looks at the file every second, and `status` says if it cannot use it.

**Test.** `a_running_archive_takes_up_a_venue_file_that_names_signers` in `tests/operate/archive.rs`.
