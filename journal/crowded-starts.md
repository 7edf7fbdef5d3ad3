# Why hundreds of daemons did not start on one machine

**The problem.** 560 daemons did not start on eight cores, nor on 32 ([2.16](bugs/2.16-overload-feeds-itself.md)), and nobody knew whether the daemon's cost grew with the venue, or retries fed themselves.

**The floor** for a start is about 0.2 ms of key exchange for each peer. For an idle member it is one wake-up for each datagram and probe, which is 10 to 35 us with warm caches.

## What grows with the venue

Little does. One real member among 4,000 played ones took 0.05 cores at 20 orders/s, with 203 wake-ups a second. Its core thread spent 3 s in the whole run, and over a quarter of that on key exchanges. Among 1,000 real daemons an idle core thread took 0.033 cores, for 230 wake-ups a second of 146 us each.

Those profiles are flat, with no function over 3% but for the key exchange and the scheduler. A wake-up is dear because its caches are cold. An idle member among 120 sends 100 to 170 packets a second, and about a third are probes. Pings, echoes, questions about fairness and the tape share the rest, so no single cut would halve it. **The idle cost was not reduced.**

## What went wrong

The lab's `time.md` shows it. The hub is the network, and the scheduler gave it one thread's share among dozens.

| Listed, under `host-only`, one run each | The courier | Packets a second, for each daemon | Outcome |
|---|---|---|---|
| 120 daemons on 6 cores, beside other work | Never asleep, on 0.44 of a core | 550 | After 70 s, the last nodes had no peer up |
| The same, with the daemons at a niceness of 10 | Never asleep, on 0.28 | 320 in the first 20 s | None was ready after 70 s |
| At 15 | Never asleep, on 0.50 | 700 | 14 of 102 had heard their peers after 60 s |
| At 15, with two couriers and the echoes mended | Asleep half the time | 420 | All took orders after 52 s |
| 560 daemons on 32 cores, with three spinning couriers and 13% stolen | Busy throughout, at 6.7 us a packet | 555 | After 75 s, the last node had 3 peers up |

Once the hub is seconds behind, the venue sends more. A member that was traced sent 464 packets a second, and 265 had the sizes of echoes and their answers.

**The storm was the check of presence.** A peer that answers after 3 s seems to go down, and then to come up. Each change earns eight more visits, and each of those finds another change. With 1,000 peers that all answer after 5 s, a node sent 620 echoes a second for good, where it sends 10 to a quick venue.

| Option | Echoes a second, in that test | Verdict |
|---|---|---|
| A longer patience for all, once any answer is late | Not built | Colluders could slow the finding of every dead path |
| A late answer earns nothing, if its peer is down and is not being visited (eb7c358e) | 620 | It failed. The next visit has begun by then, so the answer seems timely |
| **Any answer that nothing awaits lengthens that peer's patience, to at most 18 s** | 240 in the first minute, and then 50 | Chosen. A peer can slow only the finding of its own silence, and one quick answer ends that |

Loss can still make paths flap, up to the cap of 340 visits a second.

## Wrong guesses

- That the echoes alone kept those venues down. On six idle cores, 120 daemons had all heard their peers within 5 s, with or without the mended echoes, and with one courier or two. So the hub's share decides whether a start falls behind, and the storm is one reason why it stays there.
- That a niceness of 10 would do. Fourteen such threads on a core still outweigh the hub.
