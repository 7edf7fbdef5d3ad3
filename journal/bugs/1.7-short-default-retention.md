# 1.7 The default retention was shorter than a reboot

**Found by** the tester of disks, a model.

**How it showed.** At 20,000 orders/s the default of 1 GiB kept 224 s, and 109 s at the publisher. A peer that rebooted could miss confirmed orders for good.

**Fix.** The default is 16 GiB, which by those figures is an hour, or 29 minutes at the publisher. So that it is safe on a small disk, a log of over 1 GiB takes at most eight ninths of the room that it has.
It looks again twice a second, since other files grow too. It never gives way below 1 GiB, so that a neighbour that fills the disk cannot take the whole history. `doctor` says how long the log lasts.

**Cost.** Up to 16 GiB of disk and 32 MiB of index, and a start reads a last segment of up to 256 MiB. A config that an earlier release wrote names 1024, and keeps it until it is edited.

**Test.** `a_large_log_gives_way_to_a_short_disk` in `crates/store/src/tests/retention.rs`.
