# One answer to what stands

Witnesses decided what stands by six kinds of poll, none of which left a proof. The tape then ran beside them, and the two could differ. Now the tape alone decides.

## What held it back

The switch had to pass a record of 30 minutes, and [the first three failed](#the-gate). [Later ones](tape-record.md#the-records-again) found more bugs, and two of the last three held. These stood in the way at d9b187d9:

| What | State |
|---|---|
| 49.10: a joiner or a new disk takes no order until it has fetched the retained tape | Ten catch-ups took over 60 s. Mended after the records: a node that is over 1,000 blocks behind goes on from the end, and fetches the rest afterwards. In one real run a wiped node was then ready in 0.3 s |
| 49.11: a start withdrew a leaver's confirmed orders | Mended after the records. Only a unit test shows that, and the fault was never reproduced |
| `anchor::no_small_lie_pays` and `no_large_lie_pays` in `tests/attacks` | They fail on this branch, with a harm of 11.4 ms for `FloodVictimsEchoes` and 5.8 ms for `NothingBefore`. The cause is unknown, and may be a real loss of fairness |
| `colluders_who_are_nine_tenths_of_a_city_make_nobody_late` | It should fail for bug 5.10, and here it does not: the harm is 110 us, though the worst head start is still 54 ms. The cause is unknown. We suspected that the ideal tape hands batches over too soon, but holding them back changed no figure |
| 50.1: a second tape | Mended after the records, here and on main. An upgraded venue then takes no order until every founding clerk has run |
| 47.1: a clerk's file can keep a full disk full | [Mended](bugs/47.1-clerks-file-keeps-a-full-disk-full.md) |
| [Old cases](#the-old-cases) | All are now ported and pass, but for three that showed nothing on a busy machine |
| An opening's number when every disk is lost and its node's clock is wrong | A test on real daemons found [55.7](bugs/55.7-opening-is-signed-before-the-time-is-known.md), which is mended. The other weaker test stays so: with three fast clocks of seven and two right ones down, the venue takes the fast time. A test in `venue_time.rs` bounds that |

The switch also has [a cost](#what-it-costs) for a small venue.

## The design

**A node's log is the tape's chain for each publisher, and after that a tail that is not yet final.**

1. **The ledger appends a batch only if it builds exactly on its publisher's head.** That holds for openings too. So each publisher's final batches are one chain of hashes, and its head in the cut proves all of them.
2. **Every start is a fence.** The node sends what its log had held back, signs an *empty* opening on its chain, and takes no order until that opening is final. If something else becomes final there, it follows the tape and signs another.
   A final opening proves that the node has its whole chain, whatever disk it started on. No earlier process can add to the chain after it. Orders from a lost disk lie within `MAX_UNCONFIRMED` of a final batch, and the opening jumps farther, so no number has two meanings.
3. **An opening goes only to the clerks**, as an *offer*, and reaches the logs from the tape. So one that loses is never shown, and need not be stored. An empty batch gives no number a meaning, so it is never evidence of equivocation.
4. **A publisher keeps its batches until they are final.** If the tape moves and its chain does not, it offers the clerks the oldest of them again, under its present key. That one rule covers clerks whose logs have wrapped during a long stop, clerks that hold another branch, and accepted orders under a key that has since been rotated.
5. **The stream takes a signed batch only if it builds on the head.** It never chooses between branches.
6. **The tape tells the engine each final batch** (`Core::handle_final`). A node that lacks the batch takes it, with no look at its signature. A node whose chain does not hold that place drops the batch that covers it and all after, and its subscribers are told `abandoned`.
   At a start or a checkpoint the tape tells only heads. The node then fetches as usual, and walks back by hashes from the final head where signatures show nothing or its own chain differs.
7. **A block closes a chain**, when its roster no longer lists the member, or a third of the clerks hold proof that the member equivocated. Nothing more is appended, and every node drops its tail.
   A node that holds such a proof under a listed key takes only final batches from that member meanwhile. That decides nothing, and lapses with the key.
8. **An ended key's orders stop at the next key's first opening**, or where the chain was closed.
9. **Only final orders can be a gap**, since their publisher keeps the others.
10. **Rations get a frame of their own.** The peers that were a publisher's witnesses are now only its *assessors*. They send it a ration while they are overloaded, and nothing otherwise.

## Options that lost

| Option | Why not |
|---|---|
| An opening attaches wherever it builds, as in the trial | Final orders could be passed over, so a retry was on the tape twice, and a head proved nothing before it |
| Openings travel in the stream | One that loses has moved subscribers to a number that the chain may never reach. Three branches among four clerks also leave none with a third |
| A node with no chain opens with its first order, as before | It cannot know that it has no chain. Orders that it had accepted could lose to a stray from a lost disk |
| No log retires a batch that is not final | One cheat's tail would pin every log, and 4,000 publishers' tails fit on no disk |

## What it costs

- **A small venue bears fewer faults at once.** A publisher was not its own witness, so a venue of five went on with one new disk and one peer cut off. Where the publisher is a clerk, those are now two faults of five, and the tape waits. Nothing is lost meanwhile.
- A start waits for one block, and so for a quorum of the clerks.
- The last order of a member that is removed used to have 3 s in which to spread. It is now abandoned unless a third of the clerks have it by then.
- 2.2 and 4.11 stay open. Both concern which roster a node believes, and a certificate means nothing without a roster.

## Wrong guesses

1. **That a final batch could always be handed over.** A node that lacked a roster would have shown a new holder's orders with no `key_replaced`. An old test showed that on reading. The core now defers other members' batches until it has the block's roster.
2. **That a final batch needs no signature.** The hash does not cover it, so whoever passes a block on could spoil it, and hide a new holder. A batch with a bad signature now waits a second for a better copy.
3. **That a chain with no tail has nothing to wait for.** When the batches before an opening became final, the node stopped offering that opening, and never started.
4. **That any progress shows that the clerks need no offer.** They then took one batch in each block, or 20 a second. Our reading is that each clerk had dropped another part of a large offer, as over the rate. Offers are now smaller, and one that is taken in part is repeated. We made both changes together.
5. **That an opening could bring an older chain onto the tape.** A member that had left before the upgrade signs none, and would have been closed at zero. The clerks name those heads instead.
6. **That a start's replay could leave out whatever the log has.** It left out a leaver's head and kept the closure, so the core closed that chain at zero and withdrew its confirmed orders (49.11). The ideal tape has its own replay, so no simulation ran that code. We found the cause by reading, and a unit test guards it.

## The gate

The switch may land only after a record of 30 minutes has passed. Three were made at 8dd40545, by a model that did not write it, with 1,073 faults. Every node had one tape, and each of 1,207,930 confirmed orders was in a block once.
**They did not pass.** One subscriber met 49.11, and ten catch-ups took over 60 s (49.10).

## The old cases

We ran the scripts that guard earlier fixes against real daemons, on a busy machine. The two that showed this issue's bugs, a first order that was never abandoned and joiners that stopped confirmation, now pass.

| Scripts | Result |
|---|---|
| Seven that give a publisher a new disk or key while a peer is away, among four or five, and one that does so among seven | They waited for ever, since that is more faults than those clerks bear. Each passes with fewer clerks, of which the publisher is none |
| A stale acknowledgement, and a client's gap that hides an abandoned order | They stopped at such a start too. The first passes when it does not wait for those starts, and the second when the publisher is no clerk |
| Fourteen of sixteen keys revoked at once | The nodes did not start, as the signers must now restart the tape. It passes once they do |
| A full disk that frees itself | It found [46.1](bugs/46.1-full-disk-strands-the-tape.md) |
| Forty subscribers that resume at once, while a trader may wait 500 ms | The longest wait was 676 ms in one run and 421 ms in another. The last release gave 138 ms beside the second |
| Three that catch up on a heavy flow | The machine could not carry the flow, so they showed nothing |

## Tests, for a second reader

These are in `crates/proto/tests/venue`. Tests whose names only lost the word "witness" are not listed.

| Deleted | Why |
|---|---|
| `confirmations`: an acknowledgement from a replaced disk; a witness with a hole; witnesses that fetch from inside a gap; both about a missed change of witnesses | There are no acknowledgements, and no gap over unconfirmed orders. Three new tests cover a stopped tape, retired orders and a full publisher |
| `reviews.rs`: the three about what a witness stands by | No node stands by anything. Its other four are in `strays` and `withdrawals`, without their looks at stored words |
| `openings`: numbers promised before; a gap that the publisher has made first. Also the half of one test that used logs of format 1 | There are no promises, and a publisher cannot make a gap. `withdrawals` now asserts that |
| `strays`: a proof while an opening is contested; consent while an own opening waits; a new roster while an opening waits for the disk; an opening whose predecessor is lost | There are no contests, and an opening is neither stored nor shown before it is final. `openings_that_lose_are_never_shown_and_get_nobody_barred` is new |
| `stalemates`: a false witness that objects; an opening that two thirds once held | Nobody is asked |
| `withdrawals`: witnesses of a new seed; a publisher whose opening is refused | The second is now a publisher that another process has superseded |
| `restarts`: a promise is on disk before it counts | The clerks' own tests cover their votes |
| `keys`: a member that lacks a peer's new key gets its orders | It changed a key with no signed roster. The two tests of a new holder require the opposite for a signed one |

| Changed | How, and why |
|---|---|
| `disputes`: both even splits | They are stricter: all nodes must now end with one version |
| `disputes`: a late node | It may go back in several steps, but never past the last common order |
| `stalemates`: 2.6 and both of 7.25 | They were expected to fail, and pass |
| `stalemates`: 7.2; `bars`: a lifted bar among four; `withdrawals`: a thief's opening | The revoked member is no longer a clerk, since the tape would lack its quorum. The old situation is kept as an expected failure of 7.2 |
| `restarts`: two lost disks in a row | The first stray no longer comes back, since the second opening was final. Its retry must stand once everywhere |
| `restarts`: every disk lost; a minority of fast clocks | The first no longer expects the witnesses' clocks to raise the number, and the second no longer stops two more nodes. The daemon takes the venue's time, which the ideal tape does not model. **Both are weaker** |
| `delivery`: a leaver's last batch | It was owed to all. It is now abandoned at the one node that had it |
| Tests of gaps | They retire the tape with the logs, since a joiner otherwise gets the orders from it |
| `tests/operate/tape.rs`: founders that have all left | The nodes become healthy after the signers start the tape, and not before |
| `restarts`: an accepted order that never left | The stray used to come back to its publisher, and now must not |
| `tests/real_routers/pry.rs` | It heeds only the publisher's chain, since every member now has one |
| The simulator's colluders | A stuffer builds on its opening. No more of them censor as clerks than the tape bears, since no node could start otherwise |
