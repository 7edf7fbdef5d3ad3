# 36.2: After an upgrade, a leaver's unconfirmed order keeps disks that were replaced from `caught_up`

The tenth core tester, a model, found it. Its grade is Stuck, and it is closed. It is a regression, and a way round the fixes for 34.2 and 23.7. It takes an upgrade from an unreleased build: one from 0.2.0 passed in 3 runs of 3.

## The promise

Once the faults end, every node takes orders and no warning stays (D15).

## How it shows

On 8dbe794, in a venue of eight with no signers, node 1's last order reaches only nodes 2 and 3, and member 1 is removed. Nodes 4 to 8 replace their disks, one at a time, and all are ready.
All nodes then stop, and start on a44a30d. None of the five says `caught_up` again. If the key was revoked instead, its new holder on a new disk is not ready either. A venue of five does the same over a first order that only node 2 holds.

It showed in 5 runs of 5. All is right if the order reached every node, or if the venue is on either build throughout. Node by node, the venue of eight passed twice, but the venue of five failed in its one run.

## The cause

On 8dbe794, a node that held any of the chain did not answer `is_new`, and a lone holder raised no doubt. Now it takes a note in the node's word, which a new disk makes when witnesses that ran with the publisher tell it that nothing more was confirmed.
The earlier build made no such note, and after the upgrade nobody is left to tell them. That is the state that [23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md) describes for holders that were away. Its remedy, a lower `last_id`, ended the doubt within a second in both venues.

## Since rosters are always signed

It is closed. Now that [every change is a signed roster](../signed-history.md), the doubt is gone. The script passed on an upgrade from 8dbe794 and is deleted. The test of [23.5](23.5-a-leavers-stray-keeps-nodes-from-caught-up.md) reaches the same state in virtual time.
