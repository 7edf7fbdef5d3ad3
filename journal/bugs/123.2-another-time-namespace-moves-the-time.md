# 123.2: A restart in another time namespace moves the venue's time

A model found it at 475c4788. The fix of [86.2](86.2-stale-quote-counts-after-most-clerks-restart.md) caused it.

**How it shows.** Three clerks of four restart in a time namespace whose monotonic clock is a day ahead. The venue's time jumps by that day.

**Cause.** The file `clock` took one boot id to mean one raw clock, so the namespace's offset passed for a wall clock that had been set back.

**Fix.** The file also holds the offset from `/proc/self/timens_offsets`, and the saved reading is converted. A file of 475c4788 names no offset, so its raw reading is believed only if the wall clock is behind the saved one. Its lead is kept either way.

I first meant to apply that rule to every file, which needs no new field. But a clock that is set back 5 s during a stop of 8 s would then take 5 s off the stop, and a stale quote would count. To treat another namespace as another boot has the same fault, and also drops short leads.

**Measured.** On real daemons, four restarts among offsets of a day, none and -1,000 s put 475c4788 87,312 s ahead. The fix stayed within 0.5 s, also when 475c4788 had written the first files.

**Tests.** The last two in `crates/node/src/tape/clock_file.rs`.

## State
It is fixed.
