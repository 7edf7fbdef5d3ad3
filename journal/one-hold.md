# One hold and one clock

An order's place on the tape goes by its instant. Each publisher held an order for its own farthest peer's distance, so one in the middle of the world had the earlier instant: New York won 35 races of 35, by 22 ms.
A clock that was 2 s slow won too.

## The hold

Everyone must hold for the venue's longest one-way delay. No node can measure that, since it knows only its own distances.

| Option | Why not |
|---|---|
| The venue's `max_delay`, 175 ms | A venue in one city would wait 175 ms |
| Each clerk's own farthest peer, and the (f+1)-th highest of those | Clerks in one city see the radius, and not the diameter |
| The highest claim of any member, capped by the triangle inequality | One colluder could double a regional venue's hold |
| **Each member claims its own farthest delay, and the clerks pass over the highest 15%, or one** | Chosen |

Colluders cannot raise it above an honest member's claim. They can lower it, by claiming nothing, and so can a venue whose far corner is under 15% of it. Those far members then hold longer than the rest, by the difference.
The longest route has two ends, so in a small venue the second highest claim is exact.

With seven nodes in five cities in the lab, the time from submission to instant was between 159.6 and 165.0 ms at all of them, on a busy machine.

The batch is signed and synced at once, and **booked** only when the rest of the hold is what its route needs, less 3 ms. Booking at once would have been simpler. But posts are fed, and a borrower's bodies leave, as a batch is booked, so
they would have shown it up to 60 ms sooner.

## Notices

A receipt as the wire had it shows the number of orders, and its hash can be matched by a guess. A salt in the batch would have changed the log's format. An Ed25519 signature is already a secret that only the publisher can make, so the seal is the hash of that.

We first chained notices, so that a cheat could not send thousands and reveal one. That fails, since the cheat can fork the unrevealed parent as well. The clerks now count an unrevealed notice against the next batch.

**Notices are not free where every member is a clerk.** Each is one more datagram to read, beside a batch and its acknowledgements. In the simulator's venue of 30 slow hosts, 0 of 25 runs kept to the old capacity, and six of ten tests of overload failed.

| A node sends no notices | Tests of overload that pass |
|---|---|
| Never | 4 of 10 |
| While its witnesses ration it | 6 of 10 |
| While it is behind on its own datagrams | 10 of 10 |

So a node that was behind did without, and its orders were late, until [83.5](bugs/83.5-flooded-publisher-loses-its-place.md) was fixed. Whoever can flood a publisher until it gives notices up can thus cost it its place, by up to a slot and the grace.

### Why 31 real clerks marked so many orders late

It was that rule. We counted the reason at each desk, for one batch in 32, with all daemons on one machine of 32 cores, for 4 s each:

| Nodes | Orders/s | Added to the hold | Late | Seen without a timely notice | Notices that came late | Bodies that came late |
|---|---|---|---|---|---|---|
| 31 | 20,000 | 0 | 44%, 56% | 33%, 48% | 0.7%, 1.5% | 1.6%, 4.5% |
| 31 | 20,000 | 10 ms | 73%, 53% | 71%, 53% | 0.3%, 0.3% | 3.6%, 2.1% |
| 16 | 20,000 | 0 | 1.4% | 3.1% | 2.3% | 0.9% |
| 31 | 400 | 0 | 1.0% | 1.0% | 0.4% | 0 |

So nearly all missing notices were never sent. A node is behind once its datagrams wait 5 ms, and a core thread that waits for a core is so most of the time, though it used only a quarter of one.
I had guessed that the notice's 2 ms of slack was too little, and more did not help.

I also guessed that notices could always be sent, now that acknowledgements are gone. Seven of the ten tests of overload failed with that, so the rule stays.
Milder changes gave this, on tests that sit at the venue's capacity:

| Notices are given up | Tests of overload that fail, of 10 |
|---|---|
| At a wait of 5 ms, as now | 1 |
| At 10, 15 or 25 ms | 0, 2 and 4 |
| At 5 ms, once that has lasted 50 or 100 ms | 0 and 1 |
| At 10 ms, likewise | 1 and 3 |

With 31 real clerks, always sending notices gave 1.3% late against 19%, in one run of each. The run with notices had the quieter host.
One failure more or less is within those tests' noise. The next thing to try is one notice datagram for several batches.

### The rule that replaced it

A notice costs a simulated slow host about a third as much as a batch of one order, so an overloaded venue must give them up. The question is only what counts as overload. Commit 8b0779c3 has these rules, and each ran once, in the simulator:

| Notices are given up | Tests of overload that fail | Runs of 25 that keep to the capacity | Timely orders after a partition, in the worst of 12 seeds |
|---|---|---|---|
| While datagrams wait 5 ms, as before | 1 | 17 | 94.2% |
| Never | 5 | 0 | |
| While the node has a ration | 3 | 4 | |
| The same, or it is behind and any one assessor has sent a ration | 2 | | |
| While it is behind, and its mean wait over 300 ms is 3 ms; 5 ms | 1; 0 | 16, at 5 ms | 97.8% |
| While it has a ration, or that mean is 5 ms | 1 | | |
| **While it has a ration, or batches keep waiting over 15 ms** | 0 | 15 | 97.5% |

The last needs no new measure, since 15 ms is the wait at which rations begin.

## The clock

Taking the median of the clerks' times, with half of each round trip, would put each route's asymmetry into the clock: up to tens of milliseconds on `routed`, where NTP had it right. An answer does bound the clerk's clock, by the round trip.
So a node keeps its own clock while it is within bounds that a third of the clerks back, and otherwise takes their middle. A clock that is wrong by less than the way to the nearest third of the clerks is not noticed. If it is slow, it gains
at most the 25 ms of grace, since beyond that its batches seem late.

A node with posts keeps its own clock, because its posts send by theirs. Otherwise clerks with wrong clocks could spread its copies.

## What is left

- **Added delay misses its limit**, at 15.5 ms against 15 in the lab. The notice's lead is 10 ms of that, its slack 2, and the wait for a batch 3.

## The hold in measured simulations

With the hold on, `subnet-moves-home`, begun late, seemed to gain 5 ms on one publisher's orders after its move had been seen. I guessed that the measure's window was wrong, since it goes by the time of submission. It was not.
Printing every spell showed five reads that no change explained. All were within 1.1 s of the move, and of batches that another colluder, not yet seen, read 143 ms early. Two batches were often read at one moment, as a repair brings them.
So the unseen colluder had passed them on. The measure now lets one colluder's spell cover others' later reads of the same batches, and nothing else. All 104 tests of attacks and simulations then passed.

The test of slow planning now adds to its cost the 3 ms by which a held batch is booked early. `skip-hold` had been skipping only the holds of single copies, and now skips the venue's too.
