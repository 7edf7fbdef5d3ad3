# Borrowed posts

## The problem
Two orders in five come from publishers that will never rent a fleet. With posts for the five busiest, the head start over all orders on
`routed` was still 55 to 150 ms at p99. The aim was 8 ms. A borrower cannot hand its batch to one lender, who would read it 150 ms early.

## Options
| Option | Catch |
|---|---|
| Each lender's posts send one share for each batch | I first costed only this, and gave up: 6,000 small batches a second times 32 lenders is 192,000 datagrams a second at every node. |
| A share is an order of the lender's | No new protocol. It goes to the lender's node and then to its posts, so it adds up to 150 ms. Not built. |
| Lenders release a key for each tick, and borrowers encrypt to it ahead | Posts need nothing from borrowers. A receiver does three Diffie-Hellmans a batch, about 2 ms for a tick's 18. Not built. |
| The erasure-coded body goes through the posts with the shares | One way, timed by clocks. By arithmetic, a post with 1,000 peers sends 8 Gbit/s, and 42 in a burst. Not built. |
| **The body goes straight to each peer, and posts send all borrowers' shares together every 3 ms** | Built, in fdc3e6a. A share is 18 bytes, so a fleet sends each peer one more datagram a tick. |

The first costing assumed lenders drawn by lot, of whom 15% collude, which takes some 17 of 32. Any colluder can rent a fleet, so a draw protects
nobody. The borrower names its lenders instead, as it would choose its own hosts, and most of them make the key. Five tolerate two.

A body lists a hash of each share. So a false share is never tried, and a receiver needs no list of lenders. My first form looked shares up by
that hash alone. A colluder beside the borrower could then have named the same hashes first, at every far peer. They are now kept by publisher.

## What it does
Simulated, 60 posts in each of five fleets, everything vouched for. One lender gives its shares to the colluders at once and withholds them from
everyone else, and colluders pool their shares over a private line.

| Run | All orders, p50 / p99 | Early side, p99 | Orders of the fleets' owners, p99 |
|---|---|---|---|
| 1,000 `routed` nodes, 20,000 orders/s, the instant set by the posts' needs alone | 3.8 / 22.7 ms | 1.7 ms | 6.5 ms |
| 500 `routed` nodes, with the body's allowance, and legs credited up to 1 ms | 8.3 / 13.0 ms | 0.7 ms | 8.4 ms |
| 500 `routed` nodes with no borrowing, at 4,000 orders/s | 3.4 / 69.8 ms | 36.9 ms | 3.5 ms |

It misses the aim of 8 ms on `routed`, and beats not borrowing several times over, so it is shipped. [docs/figures.md](../docs/figures.md) has today's figures.

**The body was the late part.** I expected the lenders' legs to set the head start. But a body's way from Tokyo to a far peer was up to 20 ms longer
than a share's way to that peer's posts, since other providers carried it. Only the peer can time that way, and a colluder that said it was slow would
delay every order. These rules were tried on true delays, in four worlds of 4,000 nodes. The figures are the worst world's, in ms, for the
worst borrower in forty.

| The instant waits for | Body late by | Added delay |
|---|---|---|
| The second slowest fleet | 10 | 20 |
| That, and the farthest estimate | none | 40 |
| That, and 12 ms | none | 32 |
| **That, or the 99th-percentile estimate and 8 ms** | 2 | 21 |

## Attacks
- **Two traitors of five** gained 179 us on `internet` at 100 nodes. But no share is then spare, so each lost one costs a repair, and the p99 was 161 ms.
  Shares to a small audience have gone twice since.
- **Three** read over 50 ms early, and nothing shows it. A test holds both facts.
- **Junk shares** cannot be told from true ones, and a post multiplies each by its peers. See below.
- **Taking two lenders out** sends the borrower back to halved round trips within three seconds, which does pay. The other choice was to credit nothing, as a
  stand-in does. With no post at all, that gives a colluder beside the borrower the whole distance.

## Turning lending against a borrower
**Empty bodies.** A receiver kept all bodies on one shelf, and dropped the oldest when it was full. One member's empty frames flushed it, and made any
peer 12 ms late. Charging more for a body would have stopped one member and not 600. Now a full shelf drops only the newcomer's own oldest.

**A crowded desk.** A tick held three datagrams, and left out the busiest borrowers first. But the measure of busy had a ceiling, which a steady
honest borrower reached too, so 101 colluders shut it out altogether.

| Option | Catch |
|---|---|
| Measure the rate with no ceiling | 600 colluders fill every tick while each sends less than a busy honest borrower. |
| One share a tick for everyone | A post with 1,000 peers would send 31 Gbit/s. |
| Serve first the borrowers whose batches the lender has really seen | Every post would need a table from its owner, which is always half a second old. Not built. |
| **A sure place in every third tick, and further shares where there is room** | Built. 600 colluders then cost about what the three datagrams did. |

A borrower that hears from two lenders that their desks are crowded keeps to its sure places, which delays its orders by up to 6 ms. A very busy
one can lose shares in the second before it hears.

**Withholding** showed nowhere. The borrower gets its own shares back, but a lender could send just those. So it asks eight random peers, twice a second,
whose shares they got. It takes 16 of the last 32 answers to name a lender, which 15% of liars give three times in a million. The answer changes only the
verdict. Falling back to halved round trips would make withholding pay.

## Feeding no sooner than needed
Every post used to get a batch or a share at once, so a firm that hosted three lenders' posts near the borrower read 150 ms early. Each post now
gets it 7 ms before it must book it. The simulator puts that 11 to 15 ms before the instant at the median, and 19 to 22 ms at p99, of which [9 ms were its own fault](posts-under-attack.md). A post that passes a haul on
used to open it, and now cannot.

The time that near posts had to spare had also hidden every queue in the sender's link from them. Fed just in time, all posts were late together when a queue
began, but for those that had been fed already, and the early side was 18 ms. The sender now adds the swing of its queue over the last minute. That leaves the orders that
are on their way when a new queue begins, and it lets a hosting firm read that much earlier for as long as a queue comes and goes.

## What it costs
- A borrower relies on most of its lenders' clocks. No member relied on another's before, and one that does not borrow still does not.
- Near peers learn that a batch exists, and its size, up to 150 ms before they can read it.
- Only owners lend, so a venue with fewer than three fleets has nothing to borrow.
