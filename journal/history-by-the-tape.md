# History by the tape

Repair had five polls that guessed what stands: the vote on a gap, the list of jumps in it, the refill, the walk for an ended key, and the elders' closing. Each had to tell a peer that had retired a batch from one that had just joined.
[The tape now says what stands](one-answer.md), so repair only has to find who holds it.

## Repair

| Question | Before | Now |
|---|---|---|
| Where does a chain end? | A third of the witnesses, or of some earlier roster | Its head in a block or a certified cut |
| Which batches did an ended key sign? | A walk from the next key's opening, or from a closing | A walk by hashes from that head, or from a *seam*, which is the last place before a jump |
| Which jumps lie in a gap? | What enough peers listed | The seams in the cut |
| May this hole be a gap? | A vote, with rules for newcomers | Only if it is final, two thirds have answered, and none holds it |
| Who keeps unconfirmed orders? | Witnesses, refilled on request | Their publisher |

Two fetches by hash are left, and not one. The *walk* fills a hole at a chain's head, and its batches go to live subscribers in order. The *backfill* fills one behind the head, in the log alone.

A node far behind the tape would learn an ended key's last hash only when it had fetched every block before it. So it first asks a peer for the present certified ledger (`foresight.rs` in crates/replica).

`departures` stays in venue files. It is part of a founding's digest, and names revoked keys. Its `last_id` means nothing now.

## Orders from before the tape

| Option | Verdict |
|---|---|
| Put them in blocks | Retention has cut them, and the first blocks would take gigabytes |
| A publisher's first opening names its old head | A leaver signs none, and a new disk past retention knows none |
| Each node trusts its own log | A node that was behind at the stop may hold an abandoned order |
| **A third of the clerks name the head** | Kept. It is the rule for any batch, so it adds no trust. It fails if most clerks never ran (21.4) |

`crates/proto/tests/venue/upgrades.rs` plays it. tests/fixtures/release-0.3.0/worn is a real venue of that release, with cut logs, a leaver, a revocation, and a node that stopped while it showed an abandoned order.

By hand, five nodes of that release took 4,000 orders/s and were killed, one of them 6 s before the rest. Another lost its disk. On the new build they were healthy in 3 s, and each showed all 55,652 confirmed orders once, some of which came after the upgrade.

## The ideal tape

testbed/ideal gives the simulator, the checker and the core's tests one tape. It runs the real desks and ledger, and replaces the consensus and the replicas by one function that runs between steps, so threads cannot change it.

## The earlier testers' scripts

Twelve of those about the core and the log stop in their set-up, or wait, on this build. Ten need a start or a confirmation while the tape has no quorum, which is [the cost of the switch](one-answer.md#what-it-costs). One revokes 14 of 16 clerks, and passes when the other two are the clerks.
One could not reach 20,000 orders/s on a busy machine. A thirteenth, about 40 subscribers that resume at once, forged another log for each node, and passes when they are alike.

## Wrong guesses

1. **That a closed chain needs no record.** A subscriber that had read its tail elsewhere was never told `abandoned`. Seed 8 of `check sim --rosters --gaps --damage` showed it. Closing now writes a rewind.
2. **That one answer without a batch shows that a peer lacks it.** It may answer an earlier fetch. It now takes three.
3. **That an ideal block can reach a node at once.** At an overloaded node it overtook the copies in the backlog, and three tests of overload failed. A node that is behind now takes a block only once its stream has the batches, as a real replica does.
4. **That random revocations leave a quorum.** In a few seeds they take over two thirds of the clerks before a handover. The campaign's signers now restart the tape then, as docs/clerks.md tells them to.
5. **That a publisher whose orders are slow to become final should always offer them again.** After a partition of 30 slow nodes, the offers added to the overload, and `it_recovers_from_a_partition` got 94.8% timely orders where it needs 95%.
   An overloaded node now waits up to 15 s, which gives 95.3%. That venue still refuses more in the 5 s after the partition: 41 orders in the mean of 12 seeds, against 14 with witnesses. We did not find why.

## Tests, for a second reader

Files with no path are in `crates/proto/tests/venue`.

| Deleted | Why |
|---|---|
| `elders.rs`: the forms in which an unsigned file changes, and those about `last_id` | No rule reads it. The rest are in `joiners.rs` and `upgrades.rs` |
| `jumps.rs`: a lost list of jumps | There is no such frame |
| crates/store: a chain that may have lost its last batch is not final | The log no longer says what is final |
| tests/open_bugs/core_finds: 36.1 and 38.3 | Both are fixed, and have tests in the core |

| Changed | How, and why |
|---|---|
| 28.1, 28.2 and 34.3 | They were expected to fail, and pass. The test of two false founders names every member a clerk, since two of four clerks are more than the tape bears |
| `closings.rs` | It is `ended_keys.rs`. A lost closing is now a cut from the tape |
| Several with a revocation and a node down | They name more clerks, since the tape would lack its quorum |
| `disks.rs`, and the tests of the policer | They cut or pace the tape too, which otherwise brings the batches |
| `gaps.rs`: the vote on a batch with no named hash | One peer is enough for a signed batch, and all peers are not for another |
| The checker's planted faults | Two are replaced by stricter ones, and one is added |
| The checker's judge | Taped has no exception. A final order must reach all and never be abandoned, one that stands must be in a block, and in `sim` no confirmation may precede its block. **It is weaker in one way:** a removed member's tail may be abandoned |
| The checker's campaigns | **The signers restart a stranded tape**, when the round's faults end. In a venue of over 31, fewer disks are lost, since the bound is now a third of the clerks |
| `disputes.rs` and `strays.rs`: two that count rewinds | They leave out the rewind that marks a closed chain's end, which withdraws nothing |
| testbed/sim: a copy of a running log | One more batch is mended, which is the empty opening |
