# Mending the log from the tape

## The problem

A node keeps each final batch twice: in its log, and in a block of its tape. But only peers mended the log. So a replay waited 90 s for a silent peer ([32.2](bugs/32.2-damage-before-a-gap-waits-for-one-peer.md)), and gave a `gap` where no signature vouched for a batch ([13.7](bugs/13.7-damage-just-before-a-gap-is-never-mended.md), [28.8](bugs/28.8-piece-before-a-holders-gap-is-never-proven.md)), while the certified batch lay in the next folder.
A venue of one could mend nothing.

## The options

| Option | Verdict |
|---|---|
| Wait less for a silent peer | It may be restarting, with the only other copy. |
| Believe an ended key, or a vote of peers | A thief with one colluder could put any order into a replay. [The votes were deleted](history-by-the-tape.md) for their own bugs. |
| An index of the tape by publisher and number | Every block would pay for a fault that is rare. |
| Have the core read the tape | A search reads whole files, and would hold up timed copies. |
| **A thread that reads the tape backwards** | Kept. |

The thread asks the log four times a second what it lacks, which is its damage and the gaps that it has taken. The ledgers at the heads of the tape's segments say where to begin, and it stops at the first batch before each range. It remembers which blocks it has read, so a block that the tape fetches later is read once, when it comes.

Peers are asked at the same time, and the log keeps whichever copy comes first.

## What it gave

On five real nodes, the replay of 32.2 took 4.0 s with it, and 94.6 s without. Each is one run.

## What it costs, and what it leaves

While the log has a gap, each start reads the blocks that may lie in it, at up to 100 MB/s.
The tape keeps a quarter as much as the log, so older damage still needs a peer. The node does not wait for the search before it gives a range up. A subscriber can therefore be told `gap` for orders that the next replay has.
