# 7.24: Where peers read their logs slowly, a node that must take a gap never catches up

Found by the second core tester, a model. Its grade is Stuck, and it is open.

## The promise

A node with a new disk catches up, and what is past retention is reported as a `gap` (D11, D15).

## How it shows

In a venue of seven the logs have wrapped, and each read of a log takes 8 ms, as on a busy spinning disk. Node 7 starts on a new disk. A minute later it
shows no order of any publisher and says `caught_up: false`, though it takes orders and its peers are healthy. If the logs have not wrapped, it has
every chain in 10 s from disks that are as slow. With reads of 3 ms the gaps take 25 s, and with 1 ms they take 3 s. A venue of 48 was stuck at 5 ms.

The case slows every read, also one that the page cache would serve. A real disk behaves so only while the oldest segments stay out of that cache.

`tests/open_bugs/core_finds/slow-reads-hide-a-gap.py` shows it.

## The cause

This is by reading. The poll before a gap is a fetch of no bytes. `Server::send_slice` in crates/proto/src/repair/serve.rs does not wait for a slow disk
when no bytes are left, so it answers at once with the floor unset. That says that the hole is not past retention, and `Retention::handle_fetched` counts
it as that peer's vote. The peer can vote rightly only if the next poll, a second or more later, finds the run that `Ahead::read` in
crates/store/src/ahead.rs has begun. But a run is kept for at most 2 s, and a real fetch uses it up. Two thirds of the peers must do so in one poll.
