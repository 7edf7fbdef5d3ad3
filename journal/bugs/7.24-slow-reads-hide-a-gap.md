# 7.24: Where peers read their logs slowly, a node that must take a gap never catches up

Found by the second core tester, a model. Its grade is Stuck, and it is fixed.

## The promise

A node with a new disk catches up, and what is past retention is reported as a `gap` (D11, D15).

## How it shows

In a venue of seven the logs have wrapped, and each read of a log takes 8 ms, as on a busy spinning disk. Node 7 starts on a new disk. A minute later it
shows no order of any publisher and says `caught_up: false`, though it takes orders and its peers are healthy. If the logs have not wrapped, it has
every chain in 10 s from disks that are as slow. With reads of 3 ms the gaps take 25 s, and with 1 ms they take 3 s. A venue of 48 was stuck at 5 ms.

The case slows every read, also one that the page cache would serve. A real disk behaves so only while the oldest segments stay out of that cache.

## The cause

The poll before a gap is a fetch of no bytes. A peer did not wait for a slow disk when no bytes were left, so it answered at once with the floor unset, and that counted as its vote.
It could vote rightly only if the next poll found the run of 256 KiB that the first had begun. But a run took seconds, a real fetch used it up, and in a large venue the next poll drew other peers.

## The fix

- A peer answers such a question at once, and again if its disk then shows that the hole is past retention. The later answer replaces its vote.
- A slow disk is first read for one batch, on a thread where no long run waits. So is a fetch that has waited half a second for a long run, since a holder that gives nothing for five seconds is passed over.
- Each draw of peers is asked for twice as long as the one before, up to 16 s.

| Option | Why not |
|---|---|
| Answer only when the disk has | A holder that is silent for 1.6 s is passed over, so a slow disk would lose orders |
| Tell the floor from the index | It knows the floor only to within 8 KiB, and a vote must cover the whole hole |
| Keep the votes from one draw to the next | Colluders would add up to two thirds in time |

**Cost.** One more idle thread. A draw that cannot reach two thirds holds a gap up for as long as all the draws before it did.

**Tests.** `peers_whose_disks_are_slow_still_vote_for_a_gap` in `crates/proto/tests/venue/holders.rs`, and
`a_slow_disk_gives_the_first_batch_alone_to_a_fetch_and_to_a_question` in `crates/store/src/tests/readers.rs`.
