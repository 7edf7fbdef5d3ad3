# 80.6: A read error that passes makes a clerk erase its votes

A tester of the core, a model, found it. It is fixed.

## The promise

Orders are confirmed while 3 of 4 clerks run. If a clerk's disk fails, it "stops voting and tries again each second".

## How it shows

One clerk of four is down, and another is being restarted. Meanwhile a third's disk fails every call for about 8 s, and loses no byte. With three clerks running again, no order is confirmed within 40 s. That clerk says that it has lost votes, and waits for every clerk.

With only one clerk down, and blocks still to sync when the errors began, one run recovered.

## The cause

After 5 s of failures, `Clerking::start` in crates/node/src/tape/clerking.rs drops the clerk with all that it has in memory, and starts a new one. `Log::open` in crates/clerk/src/store/log.rs takes any error of its one read for damage, and goes on with an empty store. The first save that succeeds then replaces the sound file. The votes go, and so do the batches that they covered.

## The fix

A clerk that cannot read its file does not start. `status` says why, and the node tries again every 5 s. An error counts as damage only once it has lasted a minute while other sectors of the file can be read.

`a_file_that_cannot_be_read_is_not_taken_for_a_damaged_one` in `crates/clerk/src/store/log.rs` shows it. It fails without the fix.
