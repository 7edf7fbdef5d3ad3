# Readers off the server's thread

**The problem.** One thread served every client, and also read the log and the tape for them. Two scripts showed what that cost.

- Six readers of the tape, each in another file, made a node read 55 to 393 times what it served. It kept the indexes of four files, and read 16 MiB to make one again. Each new segment also dropped the last one's index, so even live readers caused a scan.
- Forty subscribers that resumed among 4,000 publishers held a trader's confirmation up for 1.4 s.

## The design

A connection **lends** its subscription, its reading of the tape or its proof to a pool of two to eight threads, and gets it back with about 200 KB of frames. Only live orders that are in memory are still encoded in place. Readers of the present and of the past take turns, so neither starves. A retry's search through the tape leaves a scan to the pool too.

| Option | Verdict |
|---|---|
| Keep more indexes | It moves the cliff, and an idle tape's many small records make large indexes |
| **A bookmark for each reader.** The next record begins where the last one ends, so only a reader's first file is scanned | Built. It follows only an unbroken run of records, since after damage an order could pass for one |
| The pool's threads lock the connection and write | Not built. The server's thread would wait for those locks, and bytes could go out between a change of rights and its check |
| Open a subscription in place | It looks into each of 4,000 chains several times, and may read the disk. So that is lent too, and the client's next request waits for it |

## What each change gained

These are on six cores of a busy machine, against b03e568d.

| | Before | With the pool and bookmarks | With the changes below |
|---|---|---|---|
| Read for six readers' 102 MB | 5,573 MB | 190 MB | |
| A trader's longest wait while forty resume, ms | 1,364 | 140 to 1,871, and five of seven runs over the limit of 500 | 104 to 152 in five runs, as before the resumes |
| 200 WebSocket replays of small orders, thousands a second | 780 to 1,220 | 2,770 and 2,960 | 2,170 and 2,350 |
| The same for the tape | 980 to 1,600 | 3,410 and 4,120 | 2,430 and 2,880 |
| One Rust reader of the tape | 1,620 to 4,440 | 1,630 to 2,350 | 1,880 to 2,700, beside 1,620 to 2,190 before |

The last column ran on a busier machine.

**My wrong guess** was that the pool would end the trader's wait. A profile showed what was left: at its first tick, each resumed subscription asked the log about all 4,000 chains, on the server's thread, and now had to fight the pool for the lock. A replay's tick is now left to its next loan, and asking whether a chain has a refused branch takes no lock.

The pool also slowed a lone reader, since nothing was read while its bytes were being written. The next loan now overlaps that.

**What is left.** The server's thread still does every write. While 200 readers connected and read on those six cores, a trader's longest wait was 42 to 715 ms before, and 59 to 395 ms with the pool. One read of a replay then made up to 1.7 MB of JSON, and is now an eighth of that, after which two runs gave 142 and 196 ms. The rig's own processes crowd the trader, so that needs timing on more cores.

## A start still reads 160 s of ids

`restart-reads-whole-log` allows a publisher 3 s and 100 MB to start with 4 million recent orders. It takes 3.2 to 3.9 s and 122 to 134 MB, and still fails. The ids take 64 MB, [as they did when it passed](bugs/1.13-reads-that-stall.md#ids-that-are-under-160-s-old). What has grown is any node's start, from 21 MB to between 53 and 75, of which 28 is the program's own pages.

| Option, none of them built then | Why not |
|---|---|
| Leave out the libraries' ids that are over 90 s old, since a marked retry searches the log | It would probably pass. But a late retry that is not marked would be published twice |
| Keep 8 bytes of each id, and read the log on a match | About 100 MB, and a retry is unknown if the log has lost that batch |
| Keep 12 bytes of each, by the second in its id, and scan the tape's files in pieces | It weakens nothing, and needs no hashes. It would only just pass |

**An id now takes ten bytes, which is not enough** (60884f1c). The libraries' ids of one second share their low half, so they need no index: a retry searches the few chunks that hold its second. Each keeps 56 bits of the id's hash and 24 of the order's, where it kept 83 and 32. The mirror also stays undecoded at a start. In one run with thin LTO, the publisher took 1.4 s and 126 MB, and its peer 0.4 s and 80 MB. So the ids now take about 46 MB, but a node with none takes 80, and the case still fails. That was not traced. The daemon has [moved to mimalloc](helpers-in-place-of-lanes.md#the-design) meanwhile.
