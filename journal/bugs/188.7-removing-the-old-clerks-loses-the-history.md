# 188.7: Removing the old clerks when the manual says loses confirmed orders

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

The manual says to name the new clerks, and to "remove the old members once `evencast status` no longer calls them clerks". Four new members on links of 40 Mbit/s joined a venue of four that had 14,000 confirmed orders of 4 KB. They leapt to the tape's end, and took office within seconds. The signers removed the old members. No member then had about 1,250 of the 1,490 blocks. In the one run that subscribed, a replay gave 3,978 orders and then gaps, at a node that said "fair and keeping up". The removed nodes' disks still have the blocks, but no member can fetch from them, and they cannot come back under their ids. It takes a change in which every member that has the history leaves, such as one firm's move to new hosts, and no archive.

It showed in 3 of 3 runs of the script, and in two of three runs of earlier drafts. In the third, one member listed no missing block, and that draft read no orders. The controls passed, in which the signers also waited until no blocks were left to fetch and the new members took orders.

**The cause.** `Clerk::wish`, in crates/clerk/src/clerk/office.rs, hands over to clerks whose tapes end near its own, whatever they have yet to fetch. Nothing tells the signers that the members whom they remove hold the only copies.

**A sibling.** Before replacing the next disk, the manual waits until `status` "shows no blocks left to fetch". A new disk that does not leap shows none from its first second, since `awaited` counts only the blocks before a leap. It had 3 of 68 blocks then, in one run, though its health did say "catching up".

**The fix.** A roster that removes the last running members of the earliest intake is enacted only beside a node that stays, has caught up, and has no blocks left to fetch. [The other options](../taking-a-right-away.md#removing-the-last-holders) were to serve from removed members, or to delay the handover. The manual now also waits for "catching up" to end before the next disk is replaced.

That guard went by seniority for the other members, and [193.4](193.4-a-founder-with-a-new-disk-passes-for-the-history.md) replaced it.

**The test** is `the_last_founder_is_removed_only_once_a_member_that_stays_has_the_history`, in tests/operate/clerks.rs. [The script](../../tests/record/moving_hosts.py), which takes over two minutes, now submits beside a new member until that is accepted.
