# 83.19: Two stops of the tape were never traced (open, no test in CI)

A model that read [an earlier account](../bugs/50.1-empty-disks-begin-a-second-tape.md) found that it had no number. It was not run again.

**How it shows.** In one run of 39, the tape stopped for 33 s after three nodes of four returned on empty disks. In another, the clerks took none of a joiner's orders for 20 s. The causes are not known.

**Cause.** They came before [the tape's tip](../one-tip.md) was redesigned, and nobody has tried to repeat them. The second is in bug 49.9.

No fix has been tried since, and no test is expected to fail for it.
