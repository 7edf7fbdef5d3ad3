# A change of key is a request

## The problem
In 0.2.0 a member changed its own key with no signer. The change lay on top of the newest roster and spread by a gossip of its own, so there were two
ways for the set of valid keys to change, and only one of them was ordered. Three failing inputs came from that:

- A member sent half of the venue `old -> A` and the other half `old -> B`, and then signed a different order with each. No node held a proof.
- Two members took the same key at once. Each node kept the change that it heard first, and no alarm was raised.
- A barred member took a new key, and was no longer barred.

## Options
| Option | Verdict |
|---|---|
| Settle rivals by a rule, such as the lower digest | Nodes agree in the end, but not while orders are signed. A thief can grind for the lower digest. Not built. |
| Have the witnesses agree on each change | It is a second agreement protocol, for something that happens once a year. Not built. |
| **The signers enact it** | Keys change in one place, in one order. It deleted the buckets of rotations in the gossip, the limit of eight changes, the alarm for rivals, and the introductions in hellos, which were the only unauthenticated input that could cost a signature check. |

The price is that a member needs the signers for a routine task, twice. I weighed one roster that both adds the new key and drops the old. Then the
node is cut off from the moment that the signers submit until its operator restarts it, and the operator does not choose that moment. So the two
steps stayed. The second can wait for whatever roster comes next.

A request is the same signed step that 0.2.0 gossiped, so stored amendments did not change. The signers still cannot pass a replacement off as a rotation.

## What 0.2.0 left behind
A stored file may hold changes that no roster has numbered, and the member may have destroyed its old key. They are still read from files, and the
next proposal holds them. They are never sent. I first meant to drop them at the next roster, whether or not it held them. That would lock a member out
whenever the proposer's file had missed its change, so they stay until a roster holds or overrules them. A venue with a signed founding refuses them.

## What was lost
Introductions let a node that had missed all of its peers' changes of key find them again. Such a node now needs a newer venue file.

## A member that locked itself out
A member submitted the roster with its new key to its own venue file, ran `--finish` and restarted, all within a second. Its node had not yet passed the roster on, and now
spoke under a key that no peer knew. It stayed `catching_up`, with its old key gone. The tests had missed it because they waited for every log, or shared one venue file.

Introductions would have covered it, at the price above. Keeping the old key to fall back on would keep alive what the member meant to destroy. So the gossip notes the last roster
that a peer has said it holds, and `--finish` waits for that. A stopped node cannot be asked, so there the command only says what is needed, and any other member can mend it by taking the venue file.

## The key file
The manual's `mv new.key node.key` left a key that only root could read. `rekey` now makes the new key itself, with the old one's owner and mode, and
swaps the files only once a roster lists it.
