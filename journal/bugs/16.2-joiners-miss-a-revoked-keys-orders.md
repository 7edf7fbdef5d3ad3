# 16.2: Members that are admitted together never get the confirmed orders of a revoked key

Found by the fourth core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 7.3, and 66cc63e has it too.

## The promise

A confirmed order reaches every subscriber, even if its publisher changes its key or leaves, and only what is past retention is missing, as a `gap` (D1, D11).
docs/guarantees.md asks that under a third of the witnesses have just joined. As in 7.3, the order was on every disk, and its key had ended, before they joined, and the loss comes after they have caught up.

## How it shows

In a venue of four with no signers, node 1 confirms an order and stops. Its key is revoked, and it does not start under the new one. Seven members are then admitted at once. They say `caught_up`, and their replays lack the order.
They still lack it after node 1 is removed. The three founders then replace their disks in turn, and the order is on no node, with no `gap`. Without the revocation, all ten nodes keep it.

## The cause

Joiners asked the elders only about a member that had left, and not about one whose key had ended. So the three holders were short of the four of ten witnesses that `Inquiry` needs for a closing.
After the removal, the elders were those who were there when the member left, and not when its key ended, so the joiners counted too. A venue with signers fared the same.

## The fix

Each end of a key now has its own elders, in crates/proto/src/confirm/elders.rs. Signed rosters say who they are. With no signers, `venue revoke` and `venue rotate` write the key and the highest id in `departures`.

To ask them as about a leaver would let one false founder of three forge orders of a member that still trades, however large the venue had become. So there are four guards:

- The present witnesses are asked first, and the elders only if those name no closing.
- The batch that the elders name must bear the signature of a key that had ended by then. The answer to an inquiry now carries that signature.
- They are not asked if a third of the witnesses say that a listed key has built on the chain.
- They are not asked if a later key signed the asker's own head.

To forge an order thus takes the stolen key and a third of the venue as it was when the key ended, which is what it took then.

A key that an editor or an earlier release revoked is in no file. [Bug 7.3](7.3-joiners-never-get-a-leavers-orders.md) says what a node does then.

## Cost

An answer to an inquiry is 66 bytes longer. In a venue that has doubled, an inquiry that finds nothing takes one more round for each set of elders.

## Tests

`crates/proto/tests/venue/elders.rs` has the case with and without signers, and a false founder with and without the key.
