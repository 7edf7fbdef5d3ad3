# 9.23: A log that has lost its oldest segment tells a gap, though every peer holds the orders

The second tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/log-format.md says that subscribers get a `gap` only if no peer can give a batch back. docs/running-a-node.md says that a node which starts on a
copy fetches what the copy lacks.

## How it showed

The oldest segment of a log is missing at a start, as after a partial restore or a repair of the file system. The log is seconds old and far below
its retention. The node is healthy, and replays 1,988 of 3,000 confirmed orders after a `gap`, for good. Any other missing segment is fetched, and so
is the oldest if its file is there but empty.

## The cause

`recover` in crates/store/src/recover.rs takes the first file that it finds for the start of the log, and `would_be_retired` in damage.rs takes all
before that for retired. Nothing on disk says how far retention has gone, though the checkpoint still has waypoints before that start.

## The fix

The `ages` file says how far retention has come. If the first segment begins later, a start puts an empty file in its place, which is mended like any short segment.
The note needs no sync: if it is stale, the empty file is over the log's limit, and retention takes it. The checkpoint's waypoints could not serve, since segments go without
a new checkpoint. A log that has lost `ages` as well still takes its first segment for its start.

`a_first_segment_that_retention_did_not_take_is_fetched_again` in `crates/store/src/tests/damage.rs` shows it.
