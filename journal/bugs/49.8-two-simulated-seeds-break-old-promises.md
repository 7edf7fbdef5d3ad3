# 49.8: Two simulated seeds break Proof and Retention

[The tape's long record](../tape-record.md), by a model, found them at 388d33c0, with witnesses. Their grade is Promise. A seed replays only on that commit.

| `evencast check sim --seeds 1` | Breach |
|---|---|
| `--seed 4900085` | A node withdraws one of its own orders from its subscriber with no proof, after it has lost its disk. |
| `--seed 4911002 --rosters --gaps --damage --rounds 3` | A subscriber gets a gap over a recent order. |

The votes on gaps and on openings have since been deleted. At 1f16ad6d, 200 seeds with the first line's options and 100 with the second's kept every promise, from 5500000 and 5510000. Each breach had shown once in 1,540 seeds, so that is weak evidence.

## Their like on a later build

A model played more seeds at b88321ad.

| Options | Seeds | Breaches of Proof or Retention |
|---|---|---|
| None | 1,500 from 9000000 | None, in 54,283 abandoned deliveries |
| The second line's, with `--nodes 6 --rate 40` | 300 from 9010000 | None |
| The second line's, with `--nodes 5 --rate 30` | 1,300 from 9020000 | Seeds 9020510 and 9021026 gave a gap over a recent order |

In both, a node gave up damage in the part of a chain that was not final.

- **Seed 9020510.** The damage took a leaver's last confirmed batch, and a stray after it. Every peer offered the confirmed one, but its key had ended, so the node gave up both. It now takes a batch that the tape names, whatever its key.
- **Seed 9021026.** By the record, only the damaged node had been shown the order, and its publisher had just restarted. All peers said that they were behind, so the node gave the order up after 5 s, just before it was confirmed. It now waits 90 s at a batch on which the tape has yet to decide.

**A slip.** That wait first held for a closed chain too. Its rewind has to read the damaged batch, so each waited for the other. Seed 9020510 showed that.

`a_damaged_stray_of_a_leaver_takes_no_confirmed_order_with_it` and `damage_that_the_tape_has_yet_to_decide_is_not_given_up_because_all_peers_are_behind` in `crates/proto/tests/venue/disks.rs` each failed without its fix.

## Seven other seeds

Seeds 9020058, 9020253, 9020257, 9020455, 9020656, 9020888 and 9021222 were judged to break Accepted. In each, the first absence stopped the tape for about 140 s, and a publisher then lost its disk with orders that it had accepted meanwhile.
The promise allows that loss, but the checker excuses only an order of the last 45 s. A change in 876cbb38 also excused the time for which the whole venue confirmed nothing. A second reader found that it excused idle spells too, so it was taken back, and those seeds would still be blamed. Three of them also showed [90.4](90.4-start-waits-for-orders-that-can-be-no-gap.md).

## State

- Two causes of a gap over a recent order are fixed. We cannot know whether seed 4911002 had either.
- A withdrawal with no proof did not show in 3,100 seeds. The witnesses' code, in which it showed, is deleted, and the checker's seeds in CI guard the promise.
