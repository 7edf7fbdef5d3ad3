# 11.9: A node that restarts just after its chain went back tells a gap for a confirmed order

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 2.19, which taught only the subscribers' reader about a rewind.

## The promise

A confirmed order reaches every subscriber, and only what is past retention is a `gap` (D1, D11). No witness here loses a disk, and no log wraps.

## How it shows

In a venue of seven, node 1 loses three disks in a row. The first leaves a stray at node 2. The second leaves an opening and an order at nodes 3 and 5. The third builds on the stray, and its opening reaches only node 3,
which goes back but cannot fetch the stray. Node 3 is then restarted. The fourth disk builds on the second's order, and confirms it. Node 3's subscribers, and every later replay there, are told
`abandoned` and then `gap` for that order, and never get it again. If node 3 is not restarted, it fetches the order and shows it again.

## The cause

`Streams::follow_roster` in crates/proto/src/stream/mod.rs takes each head from `Store::last` at a start, and `Reader::last` in crates/store/src/reader.rs ignores `Chain::rewound_to`. So the core is back at the end of the
epoch that it withdrew, while its log has told subscribers to drop it. The next opening builds on that head, and is appended with nothing before it. `Reader::tail` and `Shared::visit_chain` ignore the rewind too.

## The fix

The last batch of a chain that has gone back is now the one that it went back to, for the core at its start and for a subscription from now. [Bug 1.15](1.15-withdrawn-batches-are-still-read.md) has what that fix left out.

`a_reader_finds_nothing_past_a_rewind_before_the_next_batch_comes` in `crates/store/src/tests/damage.rs` shows it.
