# What a cursor may cost

Six faults ([183.1](bugs/183.1-small-bookmark-fills-the-nodes-memory.md) to [183.6](bugs/183.6-attestations-fill-a-restoring-engine.md)) had one cause. A limit bounded the bytes of a bookmark, and not the work or the memory that they caused. And any member could decide how large an honest reader's cursor became. [bookmarks](bookmarks.md) had said that the node "bounds those, the bookmark's size and the time to read it". It stopped its clock before the quadratic step.

## Three rules

1. **No step costs more than its input.** A mark is kept with its number, and nothing is padded. Pieces stay in sequence, so an abandonment takes from the end. Whether turns stand is asked of ranges, and not of each order. The limit of 5 s on reading is deleted, since it bounded nothing and could refuse an honest bookmark on a busy host.
2. **Each firm has one budget**, of 4,096, at one for a hole in a writer's turns and four for a writer. It is the same in Rust and Python. Past it, the firm keeps its 512 last writers and its highest holes. A publisher keeps 4,096 superseded pieces.
3. **Each token pays.** The pool serves the token that has had least of its time. A token's large bookmarks hold one thread, and all tokens' hold half. Past 32 MiB of bookmarks on their way, one goes on and the rest are left unread. That one is ended if it stalls for 5 s, which we first forgot ([193.6](bugs/193.6-a-paused-upload-stops-other-bookmarks.md)). Past 256 MiB of cursors they all wait, and past 512 MiB the large ones are ended as `full`, since cursors grow after they are let in.

## How a bookmark always fits

The review asked that the worst cursor of a full venue fit a fifth of 32 MiB. That is 1.6 KB for each firm, and cannot be had. An honest failover leaves hundreds of holes (71.1). And a minute with no quorum at 20,000 orders a second leaves 1.2 million marks, which alone take 30.5 MiB.

| Option | Result |
|---|---|
| A fixed budget for each firm, small enough to fit | 300 marks each. One busy honest firm has more open when nothing is wrong |
| Marks of 8 bytes | Not built. A collision hides an honest order, and a node of 0.5.0 could not read the bookmark after a failover |
| Only raise the limit | By arithmetic, two writers that take turns at a node make each order a piece of about 90 bytes, so that minute takes 140 MiB. And 600 colluders can leave 14 MB of abandoned marks each, for good |
| Compress the text | Not built. It makes a small input costly again |
| **Give each part of a bookmark a size, halve its largest holders past that, and pack pieces** | Chosen |

The parts come to 72 MiB, and a node takes 128 MiB. Pieces are packed only past 98,304 of them, and a bookmark of under 22 MiB is replaced before it and its events pass 28 MiB. So a node of 0.5.0 still reads an ordinary bookmark. It refuses a packed one, whose `unconfirmed` is `null`. Our first version left that field out, which that node would have read as no open copies at all.

The test has 4,000 members, of whom 600 have filled their budgets and left 4,000 abandoned orders each. Then come 1.2 million unconfirmed orders, each its own piece. The bookmark has 65 MiB with its events, its cursor takes about 130 MiB, and it resumes with every honest order known.

Only the node halves. A library's cursor has no size to fit, so it keeps to the budgets for each firm and publisher alone.

## What it costs, and what is left

- A firm that opens over 1,024 writers in ten minutes, or in one replay, can have a late copy of an early one's order shown twice. The limit was 65,536.
- The parts' sizes are shared ([183.7](bugs/183.7-a-full-bookmark-forgets-a-busy-members-orders.md)). If 600 colluders each hold many orders open, an honest publisher's bookmark keeps its newest 1,100 to 2,300 marks, by arithmetic, and a retry of an older one that is abandoned comes unmarked. If they all abandon many, it keeps 250 to 500 of its abandoned ones. A library's cursor is not affected.
- Colluders can keep about 20 MiB in every bookmark, for as long as it is carried.
- A filtered cursor takes about 80 bytes for each order that it saw, in place of 27 for every order.
- An abandonment of a writer's orders looks once at every open piece.

## Measured

On real daemons, with the profile `dev`, on a host whose cores were all busy. Each is one run.

| Case | 0.5.0 | Now |
|---|---|---|
| An order at `evencast subscribe`, at the start and end of 152,000 turns with holes | 3.4 and 33.5 us | 4.2 and 3.6 us |
| Bookmarks of 76 to 129 MiB that pass a limit, at a node with 3 GiB of address space to spare | | Refused, at a peak of 264 MiB |
| A valid one of 119 MiB that names 65,536 firms, and then 40 of 24 MiB at once | | A peak of 800 MiB. A plain subscriber was live within 10 ms |

The fuzz target `bookmark` ran for ten minutes on one core, without a sanitizer, and found nothing. That was only 7,685 inputs, since each builds up to 32,768 entries.

## Wrong guesses, and what the reports lacked

- We meant to refuse a bookmark that names more publishers than the roster. A node that lags by one roster would then give an honest subscriber a final refusal. Publishers are charged by their memory instead.
- An abandonment in many parts was quadratic in both libraries, and a member can cause one. So was moving a large bookmark up in the output after each write, on the server's own thread.
- Working by ranges made a new fault possible. 2,000 pieces over the same 2,000 holes give four million events from 90 KB. One abandonment now splits pieces at most 8,192 times.
- A limit for each list would have needed a decoder for each. Counting the brackets of the text first bounds them all.
