# The end of a key

This replaces the testimony of [keys](keys.md), which was last on main at 06431fe.

## The problem
A late node took an ended key's batches on its witnesses' word, a window at a time, or under a countersignature from the publisher's new key. Three faults came of that:

- **Slow.** Each batch first failed its signature, and each round fined its source. A new disk took 93.5 s over fourteen such chains, and dropped 3.8 million batches as over the rate. The same orders under listed keys took 3.6 s.
  In thirty minutes of real daemons this broke Confirmed about 4,100 times, at a node that was removed before it had caught up.
- **Stuck.** A witness's vote had to match the signature too. Once a batch existed under two signatures, neither had enough votes.
- **Wrong.** A countersigned batch looked like the new holder's, so `key_replaced` came after 33 of the old holder's 200 orders.

All three come from judging each batch by its own signature, when the hashes already tie them together. It is enough to know one: the last.

## Options
Only the last was built.

| Option | What goes wrong |
|---|---|
| Refund the fine, and drop the signature from the vote | It mends two faults. Every window still costs a poll and a slow check for each batch, and the countersignature stays. |
| A certificate, signed by two thirds of the witnesses of a numbered roster | It is only as good as the witnesses' keys, which end too: in the slow case, 14 of 16 had. Thieves of those could sign another. A venue with no signers has no numbered rosters to check it against. |
| The witnesses vote once each on one record | If a key ends with orders in flight their heads differ, the votes split, and it takes rounds with locks. That is a consensus protocol with no leader, for an event that needs none. |
| **The closing is a batch. Today's witnesses name it, and two thirds settle that nothing follows** | A late node still asks once for each chain. |

The record turned out to be mostly there already. A new key's opening names the old key's last batch, is agreed by two thirds of the witnesses, is refused if it omits what they acknowledged, and needs nothing from the old key.
A leaver has no opening, so there the node collects the two thirds itself and notes the result in its log. The last batch of every chain already outlives retention.

I first meant each node to write the closing down when the key ended. A witness finds it by bisecting its own chain instead, with one signature check a step, and remembers it until the member's keys change.
That works on the logs of earlier releases, is the same at every witness however late it got the roster, and cannot go stale when a chain is rewound.

## Walking back
I had turned this down because all of the past must be held before any is proven. It need not be. The walk keeps one hash for every 2 MiB, lets the rest go when memory is full, and walks each stretch again when the head reaches it.
So a past of over 24 MiB is fetched up to twice. A forward pass that kept hashes would need no new kind of fetch, but a false source could feed it for as long as it liked before the lie showed. Going back, the first false batch shows.

Fetching backwards by number, with the old frame, would cost a round trip for each epoch, since numbers jump. So the source reads its log backwards, which is the way that its links run.

| A new disk, 14 chains, 49,000 orders, real daemons on a busy machine | Testimony | Closing |
|---|---|---|
| Caught up after | 93.5 s | 0.8 s |
| Fetches | 89,209 | 115 |
| Batches dropped as over the rate | 3,849,782 | 232 |

With 93 MB under a revoked key, in logs that were wrapping, two new disks caught up in 6.3 s. One of them was the new holder.

It is quicker than under listed keys, since no signature is checked. It is not less code: the three files that do it have 455 lines, and the two that they replace had 241.
What went is the countersignature, the poll for each window, and the rule that a batch may have two signatures because of who asked for it.

## Wrong guesses
- **That a third of the witnesses was all that a start needed.** Orders that three witnesses of eleven held could not be proven, so the other eight, having just started, counted themselves behind and never answered the new key.
  The countersignature had hidden that. It broke 10 of 800 simulated seeds. A witness now answers a publisher that holds all that it has heard of, and none of 1,200 broke.
- **That the leavers' grace could go.** Without it, a leaver's last batch that one peer held reached nobody. It stays, at 3 s in place of 30.
- **That witnesses and the asker have the same roster.** A node that lacked a peer's new key got none of its orders. The question now carries a print of the asker's keys, and a witness that lists others names its head.
- **That counting replacements was enough to keep a new holder's orders behind their announcement.** On real daemons one subscriber got 216 orders unannounced. Signers had replaced a key, and the new holder rotated it 4 s later.
  A node with the first roster and not the second would take those orders on its witnesses' word, under a key that it could not tie to the holder. A test showed that, though the run's record was not kept. A witness with a later roster now has no say until the asker has it too.
- **That walking from any signed batch was harmless.** A walk takes any signature, so one colluder could have spoiled the signatures of a listed key at every new disk. A walk starts from a signed batch only
  when the witnesses name no closing, and the unsigned batches came from the publisher itself or source after source has given nothing better.

Real daemons then found a stall that was not about keys at all. The owner of some posts had its clock set back 40 minutes. The next report from a post showed a haul that long, and an order was booked by it before the post was next judged.
The calendar took 1.2 GB, and the node refused orders from then on. Three of 200 simulated seeds with posts stalled a publisher too, and none did after the mend.

The thirty minutes of real daemons that had broken Confirmed then broke nothing: 446,212 confirmed orders, 284 lost disks and 175 changes of roster, at b42bea8.
That run gave only 7 gaps, because a log counts as young after each start. So it is the simulator that tests wrapped logs hard.

## What is left
- A false source can spoil signatures before a closing. The orders are right, but that copy is no evidence. Checking them against the member's old keys would cost a signature each, and a venue with no signers does not list revoked keys.
- While a member's new key has not started, nothing settles the old one's end. A stray that few hold is then fetched and asked about again.
- Accepted orders that had not left when the key was replaced are signed again by the new holder, since a timed copy needs a listed key.
