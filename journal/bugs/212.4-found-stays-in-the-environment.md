# 212.4: `--found` can stay in a container's environment

A model found it by reading. Left in place, the flag undoes [the permit](../founding-permit.md): founders that have lost their disks begin a second tape. The node only logged a warning.

**The fix.** A run that has the flag leaves the file `founded` once its tape has a block. A later start with the flag is refused, so the first ordinary restart exposes it. A node that starts itself afresh is not refused, since nobody could have taken the flag away.

To refuse the flag on any disk with a block would need no file. But it would also refuse the manual's other use, for one start of a node that was founded otherwise.

**What is left.** A node that loses its disk before its first restart still has the flag.

**The test** is `founders_that_are_handed_the_file_wait_until_each_has_a_permit_or_the_flag`.
