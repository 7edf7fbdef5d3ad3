# A confirmed order stands

## The problem
An opening may pass over orders, because a publisher that has lost its disk cannot know of them. Nodes took any signed opening on trust. So a publisher
could withdraw confirmed orders by hand, and was not even barred. The assumption was that only honest recovery makes openings.

## Options
These were worked on paper, and only the last was built.

| Option | What goes wrong |
|---|---|
| Bar whoever abandons | An honest lost disk is barred too. |
| The opening carries the witnesses' signed promises | 5.5 KB in a batch whose format is released. A publisher can collect the promises first and publish afterwards. Old certificates lapse with the witnesses' keys. |
| Refuse any opening over an order that a third of the witnesses hold | A stray can spread by repair between the promises and the opening. The honest publisher is then stuck, unless it rewinds its own log and takes no order until its opening is confirmed. |
| Witnesses remember what they held when they promised | A restart forgets it, and must then guess. |
| **Witnesses object for what they acknowledged, or had by a timed copy** | An opening that is refused stalls its publisher's later batches until it builds on the orders. |

The last works because a stray can reach a witness that has promised only by a fetch: the process that sent timed copies is dead. The log already records how each batch came, so
the defence outlives a restart with no new record. A witness must only not acknowledge a stray by accident. So after a promise, and after its own start, it acknowledges nothing until a
timed copy or a solicitation shows that the running process builds on its head.

With W witnesses, a node follows the opening once floor(W/3) + ceil(W/3) consent. That many include an honest member of any quorum that confirmed, and the quorum that promised is as large.

At first a witness objected only for orders that it could still read. Rereading the code showed a way round: a publisher can make a gap in its own chain, which hides all before it, and then pass over
both. So whatever a witness can no longer see, it defends.

Acknowledgements have since gone [on disk](keeping-word.md), because this did not defend an order that came by repair. A witness now objects only for what it acknowledged.

## Limits
The first two have since been mended, as [bug 2.9](bugs/2.9-dishonest-publisher.md) tells.

- A dishonest publisher that makes such a gap, or equivocates, also keeps its earlier orders from nodes that have yet to fetch them. Those get `gap` or `fork`.
- A node that never had the order has nothing to defend. It asks the witnesses only if a proof has reached it before the opening does.
- Colluders among the witnesses can object falsely. That stalls an honest publisher only at nodes that hold its stray, and only if those and the colluders together are over a third of the witnesses.
- A refusal cannot be shown to anyone else, so the publisher is not barred.

## Other ways to stall a peer
| Attack | Before | Now |
|---|---|---|
| Held openings | Each was compared with all: 21 s for one datagram. | They are indexed by what they build on, and at most 128 batches go in one step. |
| False heads | They filled the room for fetches in flight, and a repair took 4.6 s. | A live repair never waits for room, and a peer whose claims fail 50 times a second is not believed. With a feeder making up 399 heads, ten repairs took 11.4 ms each (400 cores in virtual time). |
| Proofs of abandonment | Each was logged and flooded. | One in 2 s for each publisher, with a burst of four. Anti-entropy brings the last. |
