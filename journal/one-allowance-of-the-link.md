# One allowance of the link

Timed copies share a host's link with repairs, the tape's entries and a clerk's notes. Each of those had a pace of its own, and two of them knew nothing of the link, so [a member that caught up made others late](bugs/211.1-a-returning-member-overfills-a-link.md). They run on the core's, the tape's and the clerk's threads, and the core may never wait for a lock.

Only the last option was built, so the others' verdicts are by reasoning.

| Option | Verdict |
|---|---|
| A fixed third of the spare link for each | No state is shared. But a clerk on 100 Mbit/s needs nearly all of it after an outage, while nobody asks for anything else. |
| One pace, with the clerk first | A false clerk that asks for batches would then stop all repairs. With repairs first, any member could stop the clerk. |
| A queue before the socket, with votes passing long notes | The clerks' links take a note that three others have passed for lost, and would send it again. |
| **One pace in an atomic word, and an assured third for each** | A sender goes if the common pace allows, or else if its own third does. Both count against the common pace, so the sum keeps to it. |

Answers take what the node's own batches leave of 90% of the link, up to half, as repairs did before. The clerk may take all of that rest, and always a fifth. Each runs at most 1 ms ahead.

**The clerk** is told before each turn how many notes fill the link for 50 ms, less what still waits. Messages of one piece need no room. Peers take turns at the room, since the lowest id would otherwise get all of it. A vote can wait those 50 ms behind long notes on a full link, or three times that while the other two senders are busy too. It used to wait in the link's own queue, behind up to 1,024 notes for each peer.

**The replica's** pieces wait in a line for each peer, and peers take turns. A peer that is kept waiting asks again after a round trip, so a piece that is already in its line is not added. A line whose first note is a second old is dropped whole. I first meant to cap each line, but a far peer asks for 1,024 pieces at once, and 600 such lines would take 700 MB. The feeder's own budget and that second bound it.

**A repair's first slice** still skips the queue, so that a lost copy does not wait behind a catch-up. That now ends while the common pace is over 4 ms in debt.

**The cost.** On the default of 10 Gbit/s nothing waits. On a slow link a returning member catches up no faster than the link's spare share allows, and a feed with many followers can lose them to a quicker one. The timed path gains two stores for each batch.

**What is left.** One datagram fills 20 Mbit/s for half a millisecond, so no pace can leave timing there untouched. Shards that a node relays are not counted. A host whose `sender.link_mbit_s` is too high gets no protection, which is [5.4](bugs/5.4-own-queueing.md).
