# Chains in a burst

This follows [bursts](bursts.md) and [the crowded wire](crowded-wire.md). Simulated figures are from single runs of the scenarios in testbed/sim/scenarios, with the commands that those files give.

## The problem
A batch cannot be read before the one that it follows. So whatever holds one batch up at a peer holds up every later one, and in a burst over 1% of the peers were blocked at once. These are the figures of b03e568d on seed 7001, at p99.

| Scenario | Head start | Hand-over | Refused |
|---|---|---|---|
| wave | 337 ms | 16 ms | 0 |
| burst-from-one | 0.19 ms | 0.73 ms | 1,952 |
| full-link | 53 ms | 16 ms | 16,703 |
| burst-from-all | 141 ms | 230 ms | 655 |
| burst-upon-burst | 206 ms | 229 ms | 0 |
| The same with 0.1% loss | 424 ms | 226 ms | 0 |

A study of 475c4788 had found three causes. One lost datagram waited for a repair that crossed several backlogs. A relay's shards waited in its own backlog. And relays refused a wave's shards, because a publisher earned its relaying only as its batches landed.

The refusals of burst-from-one are `over_rate`: the burst passes the venue's own limit for one publisher.

## One lost datagram: the next one carries it

| Option | Verdict |
|---|---|
| Repair passes the backlog | The study tried it, and got 58 ms |
| Every copy twice | It doubles the datagrams of receivers that are swamped already |
| Keys from a hash chain, so that each gives the last for no bytes | The name, end and size of the last body would still have to travel. Not built |
| The last key inside the next body | No timed byte, but a receiver would have to open a batch to mend its predecessor. Not built |
| **The last timed frame goes first in the next datagram** | No new frame, and a receiver skips it by one look at its head. It adds 36 bytes to a key |

A copy that is too large to be carried, or that would spread a crowd, goes as a body and a key while batches are frequent. A peer with no relays then gets one shard more than it needs. Wire 4 gets none of this, since its nodes would report a carried copy as a late one.

The carried frame shows nothing early. It is carried only if its own instant is no later, and it leaves for each peer at the time of that peer's next copy.

## A backlog: shards are passed on at the door
The study's trial also let no publisher take turns unless its parts came to no batch. That would let a member that stuffs the venue with well-signed batches delay everyone, so I left the turns alone. A relay passes a shard on as it joins the intake, on the same allowance as ever. The turns then delay only the relay's own reading.

## A wave: savings and an advance
Nothing tells a silent member's first wave from a colluder's junk until the keys come. So whatever the one may have, each colluder may have once.

| Option | Verdict |
|---|---|
| A pool twenty times as large, as in the trial | Nobody is charged for what it takes from a pool, so thirty colluders keep it empty for good |
| A share of the pool that falls with one's debt | On paper, 600 colluders hold it near empty, and it grows by one datagram a second |
| An advance for each member, with no pool | 600 advances are 20 s of sending, which could come all at once |
| Serve the least indebted first | Fresh colluders have the least debt |
| **Savings, and an advance from a pool that is given again only once a batch has followed** | Colluders that only take are out after 100 ms. A publisher's savings are its own |

What remains is that colluders can spend their one advance each to empty the pool at a chosen moment. That delays only a publisher with under 8,192 datagrams saved, which is 120 small batches. By arithmetic they can keep it up for about 1% of the time. Members that publish can also load a relay within their rations, as [they always could](bugs/2.17-members-can-overload.md).

## A wrong guess: that not refusing was enough
With no shard refused, the wave still had 17 ms. A wave of 400,000 orders/s asks about 250,000 datagrams a second of each relay, and one thread sends 220,000. The trial had missed that, because the simulator charged 1.55 us a datagram where the daemon's relay takes 4.5. So relays now have up to four threads, and a large body goes up to 3 ms sooner, which the venue-wide hold has room for. Together those gave 2.6 ms. I did not run them apart.

The core's thread used to seal every relayed datagram. It now only takes a counter for each. A lane of their own, with one counter, would have spared it that too, but would have been a second path beside wire 4's.

## A ration outlived its cause
A ration was a multiple of the present flow. So after a burst it followed the flow down, and a publisher that had been cut could grow by only 35% a second. No ration asks for under a quarter of what got through. So a flow below that has fallen by itself, and an assessor then allows half of what got through, at once. The tests of overload pass as before, and their two expected failures, for 2.16 and 6.4, still fail.

## The size lead
A shard could leave 40 ms early on a crowded wire, and more once its instant had moved. It now arrives at most 9.2 ms ahead, and a body whose instant moves by more than 2 ms is booked again. On a link that cannot carry one body in that time no booking helps, and the first stands.

## Results
A node of a large venue is now charged 11.9 us for a one-order batch and its datagram, which is what a full core thread was measured to take at 80,000 a second. The split between the two is the old one, scaled. A relay is charged 4.5 us for each datagram, as measured, and a wake-up of 10 us for each shard. These figures are at p99, on seed 8123, which was new.

| Scenario | Head start | Hand-over | Longest size lead | Refused |
|---|---|---|---|---|
| wave | 0.17 ms | 23 ms | 7.2 ms | 0 |
| The same under `withhold` | 0.17 ms | 22 ms | 7.0 ms | 0 |
| burst-from-one, with a venue's rate that allows it | 0.17 ms | 0.45 ms | 7.0 ms | 0 |
| burst-from-all | 0.18 ms | 20 ms | 6.1 ms | 0 |
| burst-upon-burst | 0.18 ms | 67 ms | 6.6 ms | 0 |
| The same with 0.1% loss | 0.20 ms | 67 ms | 6.6 ms | 0 |

No shard was dropped as over its rate. With the old charges, on seed 7001, the head starts were already 0.17 to 0.27 ms, but the wave's was 2.6. With the new ones it is 0.28, so **the wave's figure rests on the charges**, and I did not trace why. The hand-over's gain is all from the charges. It stays over 5 ms until a core thread takes 130,000 batches, or 250,000 shards, a second.

full-link ran only on seed 7001, with the old charges and four rebookings. It had a head start of 0.18 ms and a hand-over of 24 ms. But its full link refused 19,089 orders, where it had refused 16,703, and its size lead was 15 ms at p99 and 22 at worst. A body may now be booked again twelve times. The run that would have shown whether that is enough ran out of time.

A real ordinary node lost no order under `bench node --hostile flood,volley`, and handed over in 6.2 and 35 ms at p99. Nothing was run under `host-only`.
