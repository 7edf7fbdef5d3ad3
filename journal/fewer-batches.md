# Fewer batches from the busiest publisher

**The problem.** After [sending cheaply](sending-cheaply.md), the busiest publisher among 4,000 took 6.5 cores and 5.2 Gbit/s, against targets of 4 and 4. Each batch costs a key for every peer, so only fewer batches could lift that. But each millisecond between batches was a millisecond of added delay.

The numbers of the trials that led here were not kept. This entry says what the commits show, and what later runs measured.

## The wait for a batch counts towards the hold

The hold is sized for the venue's longest route, so most publishers need less of it for their notices and copies. Up to 4 ms of that slack may now be served while the batch is still open, and the publisher then makes batches up to twice as far apart, or every 8.5 ms (e645b7e9).

| The hold counts from | Verdict |
|---|---|
| The batch's close | As it was. A busy publisher's orders were held 2 ms longer than a quiet one's, on average |
| The middle of its first and last orders' times (e645b7e9) | Dropped. A trader gained about 1 ms by sending a dummy early in each batch |
| The middle of the time between two closes, but not from before its first order (20c78966) | Chosen. A test holds three patterns of dummies to no gain, for an order that comes at a random time |

I read the result against [the promises](../docs/guarantees.md):

- **Nothing shows early.** The change only picks the instant. Copies are timed to the signed instant as before, and a publisher's instants still never fall.
- **No order loses its place on the tape for it.** The slack is what is left after the notices' whole lead. It is zero for a node that is behind, or has yet to time a clerk.
- **An order that joins a batch last is held up to 4 ms less than a lone order.** So it can land before one that another node took up to 4 ms sooner. Before, the same could happen the other way round, by 4.5 ms. A trader who filled a batch could force its close, and so choose the short end. I thought that no promise covered that, which was wrong ([209.2](bugs/209.2-a-trader-shortens-its-hold.md)).
- **A busy publisher at the venue's edge has no slack.** It still pays the old cost and the old wait.

## The project's own AES-GCM, and its removal

A sender seals a few bytes to each of thousands of peers, and the library's key lies behind a pointer that cannot be fetched ahead. So 67d62f8d wrote AES-128-GCM with a key of five cache lines. It had no branch or address that depended on a secret, wiped its keys, and was held to the library and to Wycheproof's cases (82c1f8c7). A cipher of our own has to earn its risk, so the bar was 5% of the whole node.

## What each gains

These runs are of 99978ece's daemon with a throwaway switch for each change, on 32 AMD EPYC cores, in turn. Pairs are p50 / p99.

    evencast bench node --clerks 31 --seconds 4 --seed SEED --role busiest

| | Cores | Gbit/s | How late its copies left, us |
|---|---|---|---|
| **Seed 1701, `lto = "off"`, a quiet host:** with our cipher | 5.39, 5.54, 5.77 | 4.41 | 16 / 1,574; 18 / 947; 19 / 1,761 |
| The same, with the hold counted from the close | 6.66, 6.63, 6.94 | 5.37 | 17 / 655; 18 / 548; 18 / 558 |
| With the library's cipher | 5.04, 5.47, 5.17 | 4.41 | 15 / 405; 18 / 493; 16 / 1,099 |
| **Seed 1703, `lto = "thin"`, a busy host:** with our cipher | 4.63, 4.61 | 3.79, 3.90 | 233 / 14,901; 23 / 2,126 |
| With the library's cipher | 4.97, 5.24 | 3.69, 3.90 | 549 / 14,565; 28 / 2,390 |

The busy host kept the machine waiting for 19 to 46 core-seconds in each command.

**Fewer batches save 1.1 cores and 0.96 Gbit/s by themselves.** The copies' p99 was later with them in each of the three pairs, which I did not trace. Fetching a group's keys together (33f0c544) and sealing a crowd ahead only after a pause (0b58cfa8) were not timed alone here. The second's commit reports a third of a core.

**The cipher is removed (7ee0c2e9), but the question is not closed.** On the quiet host it cost 7% more than the library between the medians, and saved an ordinary member nothing, so I took it out. I then saw that `lto = "off"` ends inlining between a crate's units, which can slow our Rust and cannot slow the library's assembly. With thin LTO it saved 7% and 12%, nearly all in the sending threads, but in only two pairs on a disturbed host. Neither is the release's build. If three quiet pairs of that build show over 5%, revert 7ee0c2e9. The lesson is to compare Rust with assembly only as the release builds them.

## What stands in the way

Neither target is met: the node takes about 5 cores, and 4.4 Gbit/s on the quiet host. In the least disturbed run with the library, the sending threads took 3.96 of 5.24 cores, the core thread 0.64 and all others 0.64. It made about 115 batches a second, which is the 8.5 ms that the slack allows. Still fewer batches would add delay. What remains is the cost of each datagram, which here includes the veth and the rig's capture, and [shards that ride with an earlier key](sending-cheaply.md#what-is-left).
