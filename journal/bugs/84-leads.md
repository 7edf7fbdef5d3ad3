# 84: What a tester of the tape's fixes ran, and its leads

A model tested the fixes of 72, 73, 75 and 80 on real daemons, at about 15 orders a second. It found 84.1 to 84.3, which all stop the tape. It found no loss of a block that had a sound copy.

## What held

After each step, every node had to confirm an order. At the end, the nodes' tapes had to be equal, with each confirmed order once. Each series was checked once.

| Series | Confirmed orders |
|---|---|
| A rolling upgrade from 0.4.0, a new disk, a rolling downgrade, and a kill of all five nodes | 424 |
| An upgrade, then each node restored from a live copy of its 0.4.0 disk, then two at once | 312 |
| Five rounds of bad bits in every tape file of three nodes of four, between revocations | 659 |
| Every key revoked, a joiner, a lone clerk, a restart of the tape and new disks | 511 |
| Growth from one member to four and back, with new disks and keys | 551 |
| Two restarts of the tape while a member is away | 216 |
| Two clerks of four removed on 0.4.0, then an upgrade, a new disk and a joiner | 155 |

Five more series checked only trading and `status`. Four had leaps past retention, across releases, changes of clerks and a restart of the tape. One damaged a venue of one four times, and then admitted a member.

## Changed tests

- `a_signed_venue_of_the_second_release_goes_on_from_its_files` is less strict. Its venue has lost two founders' seats of four, and now needs `restart-tape 0`. Step 6 of the changelog of 0.4.0 asks for that only if over two thirds are gone.
- `the_rest_go_on_once_the_signers_remove_dead_clerks` no longer covers two of four or four of seven. Both moved to the test that demands a restart, which is the recorded cost of 73.7.
- The tests in crates/tape/tests/rules/certificates.rs are as strict as before.
- `late_after_a_leap` keeps its limits, but its clerks now go by the venue's time, so their clocks no longer step back an hour.
- The changed tests of crates/replica and crates/store were not read.

## Leads

- Two clerks of four got new disks while a member that had never run was absent. The tape waited, as 73.12 says, and went on once that member was removed. But `status` named no member, and printed no `restart-tape` command in 40 s.
- After a downgrade, the `status` of 0.4.0 shows a tape with a hole as whole. Reading across that hole was not tried.
- Archives, `verify`, `venue rekey`, power cuts, partitions and full disks were not tried.
