# 128.2: A roster that restarts the tape at block 0 is a permit that is never spent

A tester, a model, found it on real daemons, in the [founding permit](../founding-permit.md).

**How it shows.** Two founders begin their tape by `restart-tape 0`, as some venues from before the tape must. They back up the venue file, and admit five members. Both lose their disks, and start from the backup. They begin a second tape. With the five down, they confirm orders on it. With the five running, the founders stood at block 5 and the others at block 14, and no order was confirmed. Release 475c4788 came through that second run, because an empty node still listened for strangers.

**Cause.** The restart stood for a permit, and it lives in the venue file, which every backup holds.

**Fix.** The exception is gone, so every first block needs a permit. A venue from before the tape has its own, and so have founders that never made a block. Other clerks run `evencast venue permit`, as their `status` says.

**Test.** `nor_do_they_if_their_file_restarts_the_tape_at_its_first_block` in tests/operate/permits.rs.
