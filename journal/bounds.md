# Bounds on desks, blocks, readers and backlogs

## The problem
Several buffers had no limit, or one that all shared. One member could stop all confirmation ([75.1](bugs/75.1-one-member-fills-every-desk.md)), and a stall of 8 s made a block of 150 MB ([75.5](bugs/75.5-a-block-has-no-limit-in-bytes.md)). In each table only the option in bold was built.

## The desk
| Option | Verdict |
|---|---|
| Give up a publisher's orphans by age | At 16 MB/s, a limit of 10 s still lets two members fill the desk. |
| Evict from the largest holder | A batch that an undecided report names must stay, or no block can follow from that report. |
| An equal part of 256 MiB for each | Among 4,000 that is 64 KiB, which is 4 ms of one publisher's allowed rate. |
| **That part always, and beyond it as much as the publisher leaves free** | One busy publisher gets 128 MiB, which is about as much as its node lets it leave unconfirmed. The desk holds at most about twice its room. |

Offers skip the checks of the stream, so they have a share of their own, of at most 1 MiB. Orphans get half of it, so that they cannot keep out their own parent.

My first version asked for refused batches every 200 ms whether or not there was room, and so missed the block that made room. An old test caught that.

What is left: batches that a clerk fetches because a third of the reports name them count against their publisher, but are never refused. The shares are worked out from the publishers that the desk knows, so they are larger while a new venue's members first open.

## A block
| Option | Verdict |
|---|---|
| Each clerk names only so many bytes in a report | It changes no rule. But one row carries all its ancestors, and how many those are is known only when the block is made. |
| **The rule that makes a block cuts it at 32 MiB** | Every clerk checks it, so no leader can exceed it. |

The cut falls on the publishers that have the most, so a light publisher keeps its place. What is cut comes in the next blocks, marked `late`. I chose 32 MiB because an auction of 1 s puts a whole second into one block, and 20,000 orders of 1.6 KB then still fit.

**The cost.** Clerks of 0.4.0 work out an uncut block. If a backlog of over 32 MiB falls into one slot while neither release has a quorum, the tape waits until the upgrade has reached a quorum. No block can be final in two forms.

## Readers
| Option | Verdict |
|---|---|
| A reader waits until there is room for its entry | Slow readers would hold up quick ones. |
| Map the file into memory | A bad sector would kill the node. |
| **Share one copy of each entry over 512 KiB, and drop the least used past 256 MiB** | A reader keeps only its place. |

**The cost.** If readers are spread over more large entries than fit, each part that they take can cost a read of its whole entry. A reader whose entry was dropped, and has been retired since, is told `unreadable` in the middle of a block.

## The door
| Option | Verdict |
|---|---|
| Weigh the rations by the tape's lag | [That is built](starved-tape.md), and acts only where batches wait too. |
| Refuse after 5 s with no confirmation, whatever the tape does | A clerk's restart in a small committee would refuse orders that are confirmed seconds later. |
| Refuse after 5 s if blocks still come, and after 20 s if none does | I built this too. It broke the promise that orders still land without a quorum. |
| **Refuse after 5 s if blocks still come, or the node's own clerk hears a quorum** | It needs no new message. A node that is no clerk cannot tell a tape that makes no block at all from one with no quorum, and refuses nothing then. |

It ends the growth of a backlog. It does not make the tape faster, so a tape that runs at a sixth of real time still takes 30 s for the 5 s of orders that it let in.

`bench/overload.py` has its old definition of capacity again. I ran its pause at 4,500 orders/s among 28 daemons, on cores that others had filled. It gave no result in 200 s, and a node of 971e8a31 was not ready after 75 s there. So the door's effect on recovery is **not measured**, and [66.1](bugs/66.1-tape-falls-behind-an-even-flow.md) was not repeated.
