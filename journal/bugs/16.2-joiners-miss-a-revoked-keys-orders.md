# 16.2: Members that are admitted together never get the confirmed orders of a revoked key

Found by the fourth core tester, a model. Its grade is Loss, and it is open. It is a way round the fix for 7.3, and 66cc63e has it too.

## The promise

A confirmed order reaches every subscriber, even if its publisher changes its key or leaves, and only what is past retention is missing, as a `gap` (D1, D11).
docs/guarantees.md asks that under a third of the witnesses have just joined. As in 7.3, the order was on every disk, and its key had ended, before they joined, and the loss comes after they have caught up.

## How it shows

In a venue of four with no signers, node 1 confirms an order and stops. Its key is revoked, and it does not start under the new one. Seven members are then admitted at once. They say `caught_up`, and their replays lack the order.
They still lack it after node 1 is removed. The three founders then replace their disks in turn, and the order is on no node, with no `gap`. Without the revocation, all ten nodes keep it.

`tests/open_bugs/core_finds/joiners-miss-a-revoked-keys-orders.py` shows it.

## The cause

This is by reading. `elders_of` in crates/proto/src/confirm/jury.rs gives no elders for a publisher that is still a member, though its key has ended. So the three holders are short of the four of ten witnesses that `Inquiry` needs for a closing.
After the removal, `fellows_of` goes by who was there when the member left, and not when its key ended, so the joiners count as elders too. A venue with signers takes the last of the key's ends, and should fare the same.

## Why it is still open

No fix was built. To ask the elders about any ended key, as about a leaver's, is not safe by itself. A walk takes any signature, so one false founder of three could then forge orders of a member that is still trading, however large the venue had become.
A fix must also hold the closing to the ended key's signature, and to a chain that the new key has not yet built on. With no signers, the venue file would have to say who was there when the key ended.
