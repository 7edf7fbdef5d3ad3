# 128.3: An archive whose own link often stalls falls behind for good

A tester, a model, found it on real daemons, in the fix of [117.1](117.1-archive-stays-with-a-slow-source.md).

**How it shows.** Four sources share a link of at most 260 kB/s, which stalls for 1.2 s in every 6 s. The venue needs 172 kB/s. After 85 s the archive was 19.6 s behind, and still losing ground, where release 475c4788 was 72 ms behind. In the end the nodes would retire what it lacks.

**Cause.** Each stall began a race. For its 2 s the link carried four copies, which cost more than the link could make up before the next stall.

**Fix.** Races are 30 s apart, so they take a sixteenth of the time at most. A source that turns slow just after a race is therefore kept for up to 30 s. A source that stops is still left at once.

**Tests.** `an_archive_whose_own_link_often_stalls_keeps_up` in crates/node/src/archive/pace.rs, and `archive_with_a_slow_link_of_its_own` in tests/cases/archives.py.
