# Clerks that leave before they hand over

## The problem

Ordinary commands forked the tape twice, in [38.4](bugs/38.4-removing-cut-off-clerks-forks-the-tape.md) and [38.5](bugs/38.5-removed-clerks-last-blocks-are-made-again.md), and the manual warned of a third way.
Each time, clerks that shared no seat with some quorum concluded from silence that the quorum had made no further block. Each mend had asked more nodes, for longer.

## Options

| Option | Verdict |
|---|---|
| Ask more, or wait longer | The last copy of a block can always be on a disk that is lost, or at a node that has been removed. |
| Refuse such a roster | A signer may have no node, and a stolen key must be revoked at once. |
| Always require a full quorum of the old clerks | Safe, but removing one dead node of three would need a second command, which can lose orders if it is given the wrong block. |
| **The rest go on if they are in every quorum. Otherwise the signers name the last block** | Kept. |

## The rule

It let one false clerk fork the tape, and [a stricter one](quorums-that-share-a-third.md) has replaced it.

A seat is left when its member is removed or its key is replaced. A certificate needs a full quorum, or every seat that some roster left filled, if those are at least a third.
Rosters form one chain, so the sets of the second kind are nested. A full quorum lacks fewer than a third, so it meets each of them. Any two certificates therefore share a clerk, whichever rosters their signers had heard of.
The earlier rule took a quorum of the rest, and those sets need not meet.

The shared clerk must be honest, and must remember. So a clerk that has lost its disk counts those that have not. If they are under a third and a seat has been left, it waits for the signers.
If no seat has been left it waits for every member, because then every node that could hold a block can be asked.

A restart is a change in a roster, with a block's number and hash. It names an exact place, and not a floor, because new clerks that chose the longest tape among them would need a consensus of their own.
Its epoch is the roster's number times 2^32, so no vote from before it can outrank a later one. No node deletes a block for it.

**A wrong guess.** I took a tape with no blocks to have nothing to lose, and let any quorum begin it. A tester wiped three disks of four, and got a second tape (50.1). No node can tell that from a first start with one founder absent,
and a timed wait would only move the fork. So block 0 needs every clerk, or the signers. Waiting for every member too would keep a large venue from ever starting.

## What is left

- A block is made again if over two thirds of the clerks, and every member that had it, lose their disks together. In a venue with one clerk that can be one disk.
- A removed clerk loses its sessions at once, so a running quorum that is removed in one step cannot hand over. That costs a restart, and the command says so.

## Found on the way

A leader kept reports under a key that the next committee no longer knew, and would have proposed them for as long as their slots were undecided. The tray now drops them when the committee changes.
