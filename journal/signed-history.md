# Every change to a venue that has run is a signed roster

## The problem

A venue with no signers had no history. Its file said who was a member now, and anyone could edit it. Three mechanisms stood in for the missing history, and each bug in one made a sibling in another:

| Mechanism | It guessed | Bugs |
|---|---|---|
| `members` in the data directory | Whether an edit was an honest change or a cut, old or forged file | 4.1, 4.8, 13.4, 21.2, 30.2 |
| `departures`, written by the commands | Who was there when a key ended | 7.3, 19.8, 21.4, 23.3, 26.1, 30.1 |
| The doubt of the lowest ids | Whether a few early members held a confirmed order or a stray | 23.2, 23.5, 23.7, 34.2, 36.2 |

[Bug 7.3](bugs/7.3-joiners-never-get-a-leavers-orders.md#with-no-entry) shows that no rule among the nodes can make the last guess safely. The tape also needs numbered rosters, to change its clerks at a block.

## The decision

A node keeps the roster that it first ran on, and takes only signed rosters after it. A venue with no signers can make one change, which is to name them. The trial, the file written by hand and the venue of release 0.3.0 all take that one step.
In a trial the commands take it by themselves, with a key that `venue new` leaves beside the file.

The hard part is that a command must know whether an edit still belongs to the founding. No option below was measured. Each was judged against the documented commands and the scripts of earlier testers.

| Option | Verdict |
|---|---|
| Sign every `venue add`, from the first | Needs no such knowledge. But the founders, and so the clerks, would be the first member alone. An edit by hand after `venue new` would break the chain, and 4,000 additions would check 8 million signatures. |
| Name the local key in the file at `venue new` | A stale copy could then catch up by itself. But `propose from` would take such a file's key for the signers, and every blank node of a trial would listen for 5 s before it starts. |
| Make a key whenever one is missing | Each member of a released venue that ran `venue remove` on its own copy would found a venue of its own. |
| The node marks the venue file itself | It races with whoever copies a new file into place. |
| **The node leaves `venue.toml.ran`, and `venue found` says it by hand** | Chosen. A keeper whose nodes run on copies needs that one command. If it forgets, the nodes refuse the file and say how to go on. |

`venue revoke` always signs. A revocation that only edited the founding would be refused by running nodes, which would go on trusting the stolen key.

The founding that a command signs changes nothing, and the edit follows as roster 2. Otherwise the first joiner would count as a founder, and be a clerk before it had ever run.

`venue rotate` went. A signed rotation needs the member's own signatures, and that command had only a public key. To let a sole signer add a key without them would let it trade in a member's name with no `key_replaced`.

## The clerks

They are the founders that remain, up to 31, until the signers name others. To fill a leaver's seat with the longest-serving member was rejected: it would make a firm trusted that nobody chose, and perhaps one that has never run.
Old chains may have removed every founder and must still load, so the members of that roster then count as the founders.

## Wrong guesses

- **That `departures` could be converted and dropped.** A founding's digest covers them, and `last_id` is the only record of who was there before roster 0. They are now read and never written. Only the elders use `last_id`, so it goes with them.
- **That a venue could finish a rotation before it named signers**, as the founding demanded. That is now an unsigned change, so the venue would have been stuck. A founding may hold a second key, and `review` warns of it.
- **That both clients knew the founding's digest.** The Python library left `departures` out of it, and so refused every such venue. Each upgraded venue that had ever lost a member would have met that.
- **That a founding in a copy was safe beside a signed file.** The check of [30.3](bugs/30.3-founding-in-a-named-copy-undoes-a-correction.md) looked only at files with no signers, and a trial's file now gains them with a revocation. Its test caught it.

## How it was checked

All but the first ran on real daemons, in a debug build, on a busy machine.

| Run | Result |
|---|---|
| `check sim --seeds 40 --rosters`, simulated, whose changes are now signed | Every promise kept, over 228 removals, rotations and revocations |
| `check lab --rosters` for a minute, on a shared file, and again with `--signers --posts 1` | Every promise kept, over 24 and 6 such changes |
| `tests/record/load.py` for 60 s, with rotations, revocations, moves and a stale publisher | Every promise held, over 542,313 deliveries |
| On 8dbe794, a member leaves, a rotation begins and seven members are listed. Then the upgrade, the founding and the rest of the rotation | The joiners and a new disk showed every order |

The product and the test network lost 40 lines in all, and the tests 83. That is little for three mechanisms, because the trial's commands, the reader of `members` and the test network's signer are new.

## What it costs, and what is left

- With the doubt gone, one state of an upgraded venue is a silent miss where it was a stall: [21.4](bugs/21.4-leaver-removed-after-the-joiners-were-added.md). The upgrade steps avoid it, and no new venue can reach it.
- Until a venue names signers, whoever writes a node's file can name them, once. See [4.8](bugs/4.8-founding-and-review.md).
- A file that lists one member, on an empty disk that nobody calls, is still a new venue of one. History cannot help a node that has none of it. See [4.1](bugs/4.1-cut-venue-file.md).
