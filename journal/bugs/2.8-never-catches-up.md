# 2.8 A far node, or one on a policed port, never caught up

**Found by** the stress tester and the hosts tester, both models.

## A far node

**How it showed.** One publisher sent 14.4 MB/s, of the 16 that the rules allow. A node 300 ms away was down for 12 s, and 25 s after its start it was 21.6 s behind.

**Cause.** A chain has one round in flight, and a round was at most 4 MiB. At that distance this is less than the flow. The [limit on history](2.11-history-at-the-venues-rate.md) would have stopped it later too.

**Fix.** The widest window grows with the source's round trip, from 4 MiB up to 24 MiB. A wide round is waited for only while its pieces keep coming, so a dead source costs no more time than before.

That alone passed the case in one run of four, on crowded cores. Only 24 MiB could wait behind a lost batch, so with any loss the next window was thrown away. A chain may now keep 72 MiB, within the same 96 MiB for all chains.
These are the orders that a node lacked 15 s after its start, having been away for 6 s (simulated, with a round trip of 300 ms):

| Loss | 24 MiB may wait | 72 MiB may wait |
|---|---|---|
| None | 0 | 0 |
| 0.2% | 5,655 | 0 |
| 2% | 34,187 | 1,392 |

On real daemons the node of the case was then 0.3 s behind, in one run.

Several rounds in flight, or several sources at once, would be quicker still. They were not built, since every rule that judges a source assumes one round.

## A policed port

**How it showed.** A port was policed at 20 Mbit/s with a bucket of 15 KiB. After one burst of 300 orders, the node had 1 of 310 for good.

**Cause.** A batch of 32 KiB left as 35 datagrams at once, so every try lost the same pieces.

**Fix.** A Fetch now names a gap between the datagrams of its answer. After three rounds in which pieces came but the answer's end did not, the node asks for 100 us. It doubles that
for each further torn round, up to 25.6 ms, and takes a quarter off for each round that helps. Mere silence never slows it, so a partition or a dead source costs nothing afterwards.
A source holds one turn of datagrams for each such peer.

**Wrong guess.** I first gave a spaced round twice the time that its window should take. But the sizes of holes are only guessed, so rounds ran over, counted as torn, and slowed each other further.
After the policer was lifted, the node still got only about 100 orders a second (simulated). A spaced round now counts as torn only once its pieces have stopped.

**Cost.** Two bytes in a Fetch. Two chains can now fill the room for waiting batches, where it took four. While a node catches up through a policer it fills the port, so some timed copies are lost and repaired.

**Limits.** These were read from the code, and not run. Fetches that mend a damaged log ask for no gap. A source serves about 750 MB quickly and then slows to about 20 MB/s, at which a far node barely gains on a
publisher at the full rate. That is the cause that [2.18](2.18-slow-catch-up.md) leaves open.

**Tests.** `a_far_node_gains_on_a_flow_near_the_venues_rate_though_its_path_loses_datagrams` and `a_batch_that_is_larger_than_a_policers_bucket_gets_through` in `crates/proto/tests/venue/catching_up.rs`.
