# 49.2: The only clerk starts on an old copy of its disk, and makes final blocks again (open)

[The tape's long record](../tape-record.md), by a model, found it at 388d33c0. Its grade is Loss, and it is fixed.

**How it shows.** One of four members is the clerk, and only member 2 gets its last blocks. Member 2 is cut off while the clerk starts on a backup. Four blocks then differed between two members, in three runs of three.

**Cause.** A clerk learns that a sound disk is old from the other clerks, and there were none.

**Fix.** Since 0ed71a29, a lone clerk asks every member at each start. So one absent member keeps such a tape stopped after the clerk restarts.
`a_lone_clerk_waits_for_the_member_that_may_hold_its_last_blocks` in testbed/clerks guards it.

**No proof can replace the wait.** A sound disk and an old copy hold equally good certificates, and the second copy of a later block may be at any member. `a_lone_clerk_starts_though_a_member_is_away` in `testbed/clerks` is expected to fail.

## State

The fork is fixed, and no fix is possible for the wait. The members that can make a block safe must meet those that a start hears. Since any one member is enough for the first, a start needs all. Asking fewer at a start would stop confirmation whenever those few were away, with no restart at all.

The one exception is a clerk that is [older than the last block](84.3-restart-with-one-clerk-waits-for-an-absentee.md), which waits for nobody.
