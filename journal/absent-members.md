# A venue needs only its clerks

## The problem
The guarantees ask for a quorum of the clerks. But several polls from before the tape counted members, so routine work stopped a venue: a restart ([75.2](bugs/75.2-absent-members-stop-a-start.md)), an admission ([75.3](bugs/75.3-admitted-members-cut-the-venue-off.md)) and a removal ([75.4](bugs/75.4-removal-of-dead-members-never-spreads.md)).

The rule is now that **a member's answer may save time, and its silence decides nothing**. In each table only the option in bold was built.

## A start
| Option | Verdict |
|---|---|
| Poll the clerks in place of the members | The roster's clerks may not run yet, and a node that is behind does not know who is in office. |
| Count only members that have a session | A session outlives its peer, and members that are all behind still agree. |
| A block with a recent time | It rests on this host's clock. |
| **The node's own opening is final** | It is drawn by lot at each start, so its block was made since. Orders already waited for it. |

`caught_up` now waits for that proof too, and for the roster that the tape names. That replaced the count of peers with the same roster. The comparison of heads stays as a way to learn what to fetch. It ends a second after its first answer, plus 1 ms for each member.

**The cost.** A node that starts while the tape is stopped no longer says `caught_up`. A barred node can have no opening, and says it once it has heard of any block.

## Cut off
| Option | Verdict |
|---|---|
| Only total silence counts | The small side of a partition would go on taking orders that it cannot confirm. |
| A fresh block overrules the poll | An idle tape makes a block every 500 ms, and a leader's death pauses it for longer, so this cannot answer within a second. |
| Every doubt goes to the clerks | With 15% of 4,000 down, each clerk would answer about 800 pings a second, by my estimate. |
| **Members first, and then the clerks in office decide** | The wide call to 192 members is gone. |

## Rosters
Signatures alone cannot prove a roster to a node that may have missed [a change of signers](replaced-signers.md). The tape bounds what it can have missed.

| Option | Verdict |
|---|---|
| No poll | Replaced signers and one member capture any node with a new disk. |
| Leave out the members that the roster removes | A false roster removes every honest member. |
| **Half of the clerks can answer for the members. A node whose last block is under a day old goes by most of those who answer** | A quorum of clerks always passes a roster on, and so do the survivors of a tape that has just stopped. |

**The cost.** Signers who were replaced within the last day, with one colluding member, can capture a node that has missed that change and hears more colluders than honest members for 4 s. A tape that has stood still for over a day, with under half of its clerks and a third of its members left, still needs the file at each survivor.

That cost was too high, and [a stricter rule](vouching-for-a-roster.md) has replaced this one.

## Every place that counts peers or members
| Place | What it counts | Why it may stay |
|---|---|---|
| repair/anti_entropy.rs | Eight answers end the comparison early | One is enough a second later. A node that hears nobody is cut off anyway |
| repair/contact.rs | A third or half of a draw settle a doubt | Otherwise most of the clerks do |
| repair/search.rs | Two thirds of the assessors lack a batch | After 1.6 s most of the clerks will do. One holder outweighs them all |
| repair/roster_check.rs | A third of the peers answer with another roster | Absent members give no answer. It clears `caught_up`, and refuses no order |
| repair/lag.rs | Most of a draw hold what this node lacks | It clears `caught_up`, and prolongs only a start that is still fetching |
| repair/want.rs | Several peers claim the same batch | It only makes the node try for longer |
| repair/backfill.rs | Two thirds of a draw lack a damaged batch | It guards data against being given up on silence. It holds up a replay over that damage |
| publish/aged.rs | Two thirds of the assessors call a chain old | Nothing waits for it |
| publish/throttle.rs | Over a third of the assessors, or clerks, set a ration | Absent members set none |
| relay/groups.rs, repair/neighbours.rs, session/handshake.rs | The number of members | It only sizes a table or a timer |
| fairness/, post/fleet/, engine/split.rs | The share of peers that are late | It decides the verdict or the route, and refuses no order |
| roster's gossip/poll.rs and letters.rs | Half of a sample, or a third of all | See above |
| replica's roll_call.rs | The peers that have no more blocks | A quorum of the clerks is enough |
| replica's reach.rs | The members' claims of reach | It sets the hold, and nothing waits for it |
| node's tape/clerking.rs | Every member, when no other clerk can say where the tape ends | Any member may hold the only copy of a final block ([49.2](bugs/49.2-lone-clerk-on-an-old-disk-forks-the-tape.md)) |
| distance and survey | The share of sites that have been timed | They time routers, which answer whether or not the member runs |

## A weakness that the change uncovered
`a_new_disk_fetches_many_chains_under_ended_keys_without_a_pause` failed once I drew peers in another way during a start. It also fails on four of the seeds 2 to 8 with either way of drawing, with 32 to 35 bad signatures against its limit of 20. Every order still arrives within its 1.5 s. My guess, which I did not trace, is that batches under ended keys come before the tape has said where to walk back from.
