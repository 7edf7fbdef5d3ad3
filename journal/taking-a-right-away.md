# Taking a right away waits for nothing

A revocation could wait behind a large admission ([189.1](bugs/189.1-a-large-admission-holds-up-a-revocation.md)), another command's probes ([189.2](bugs/189.2-a-revocation-waits-for-an-admissions-probes.md)), a half-signed change ([165.1](bugs/165.1-a-half-signed-change-holds-up-a-revocation.md)) or an old file ([188.5](bugs/188.5-an-enacted-admission-blocks-a-revocation.md)). The aim is that it reaches the clerks within 5 s of `submit`, among 4,000 members of whom few run. Only the options in bold were built, unless a row says otherwise.

## Spreading

| Who may begin a fetch of over 128 KiB | Verdict |
|---|---|
| The round's peer, drawn from those with a session | The gossip knows of no sessions, and a venue in which all run still finds the one holder by luck. |
| Anybody, while there is room | One member could make a node parse 4 MiB without a pause. |
| One drawn from the round's offers | 600 colluders would win nearly every draw, where the old draw gave them 15%. |
| **The round's peer as before, and one more in each round, first come first served** | One greedy member costs an honest one a round. Colluders can fill the queue, but cannot touch the old draw. |

That alone left two polls of 4 s each, one for each roster, since half of a sample never answers in such a venue.

| When a poll ends | Verdict |
|---|---|
| As soon as the clerks agree | Former clerks and replaced signers could then answer before the honest members, who are the poll's whole point. |
| **After 0.7 s, if the clerks agree, nobody objects, and the node has run for 4 s** | 0.7 s is longer than any round trip, and 4 s is the time that a node has to greet everybody. One objection brings the full wait back. |

The cost is that an attacker who holds most of a node's known clerks and its former signers must silence the honest members for 0.7 s, and no longer for 4 s.

The submitting node and each clerk now tell every clerk, so no clerk waits for a second hop.

An admission of 1,000 with a revocation behind it reached three clerks of four on real daemons in 3, 7, 9, 9 and 10 s. The fourth was the revoked one. The machine had 32 cores, and a load of about 110 in the first run, and of over 800 in the last three, which ran at once. So we have not shown the aim of 5 s on quiet cores, and did not trace the slower runs. The simulated spread meets it with 4 and 7 clerks, and takes no account of processor time or of the limit on what a node serves. Before, no clerk had either roster after 45 s.

My first change to the letters sent one offer in three to a clerk. Every member that was ever admitted makes offers for good, so 4,000 would have spent four clerks' whole budget of letters. A node now writes to the clerks only until some peer is known to hold its newest roster.

The simulated spread had a flaw of its own: a node with news asks to be woken at time zero, and the test's clock went back to that. One seed showed 0 ns.

## Many clerks

A roster must arrive before the one that follows it, and 31 clerks shared the submitting node's ration of 0.8 MB/s ([193.5](bugs/193.5-an-admission-in-transit-holds-up-a-revocation.md)).

| Option | Verdict |
|---|---|
| Heed a signed revocation before the admission has come | It would not depend on the size. But replaced signers could silence any member, since a roster that does not attach cannot be polled. |
| A different part to each clerk, which they swap | It needs a hash for each piece, or one false clerk spoils every copy. The largest roster would still take 5 s at the ration. |
| A larger ration for clerks | Ten false clerks could draw it from every node, for good. |
| Pack the roster | By arithmetic, 31 copies of 3,000 admissions still take 5 s at the ration. |
| Grant each clerk a new roster beside the ration | The largest is 130 MB for 31 clerks, which is 10 s of a link of 100 Mbit/s. |
| **Both of the last two** | A grant is for twice the roster's packed size, and all grants leave at 6 MB/s together. |

No wire is new. A `Want` ends in one more byte, which release 0.5.0 passes over, and what is packed is known by its first bytes. One piece can unpack to 4 MiB, so it needs its sender's turn, and letters are never packed.

These are simulated, with 31 clerks 200 to 300 ms of round trip from the submitting node, links of 100 Mbit/s, the ration and 1% of loss. They leave out processor time, and up to 0.5 s until a node puts a roster in force.

| The admission ahead | The last clerk has the revocation after |
|---|---:|
| 800 members, which are not packed | 1.3 s |
| 3,000 members | 1.8 s |
| 3,960 members, each with eight anchors, which is the largest | 3.9 s |

**What it costs.** After a new roster, the submitting node or a clerk may send 6 MB/s for a few seconds. A false member can make a node unpack and parse 4 MiB about twice a second, on the thread of its chores.

**What is left, by reading.** Colluders who offer large false rosters can fill a clerk's queue of turns, and use up the ration with which it takes pieces. Each further large roster ahead costs another fetch and poll.

## A half-signed change

[Approvals](admitting-thousands.md#an-admission-that-waits) had covered only admissions, to keep the released manual's single pass. No rule keeps that pass and frees the signers, since a signature cannot be made conditional.

| Option | Verdict |
|---|---|
| Approvals for whatever shares a proposal with an admission | A disputed change of the rules still blocks. |
| Approvals for every roster | A revocation would go round twice. |
| Approvals for all but revocations and removals | We built it first, and a disputed removal [still blocked](bugs/193.2-a-half-signed-removal-holds-up-a-revocation.md). |
| **Approvals for all but revocations** | Every other change costs a second pass, which needs no review. |

A signature counts as its signer's approval, so a proposal that an earlier release left half signed goes on. Two revocations still come one after the other, since one of them must take the number.

## Removing the last holders

A removal can also be too early ([188.7](bugs/188.7-removing-the-old-clerks-loses-the-history.md)).

| Option | Verdict |
|---|---|
| A removed member serves until the others have its blocks | It keeps sessions with a member that may have been expelled for cause. |
| New clerks take office only once they have the history | A removal before the handover still loses it, and so does the removal of members that are no clerks. |
| Every removal needs a node that has the history | It would delay urgent removals for no gain. |
| Only a removal of the last running members of the earliest intake needs one | We built it first. An old member with a new disk [passed for the history](bugs/193.4-a-founder-with-a-new-disk-passes-for-the-history.md). |
| Two of the earliest intake must stay | That is age again. Nothing shows that they ever had a block. |
| A node holds back such a roster when it reads it from its file | A revocation could wait behind it, and the operator would switch the old hosts off in good faith. |
| **A removal needs such a node, unless enough of every committee's signers stay** | A signature shows that a disk had the block. A quorum, less those that have been removed, must leave a third of the committee and at least two, so that one is sound. |

So one of three or four clerks can be removed with no node, and ten of 31. That count runs over the venue's whole life, and a venue that began with one or two clerks always needs a node. A node that stays is heeded whenever the command runs beside it.

The node must know that the members who leave have nothing more for it. Asking just those would have needed a new request in the API. Instead its rounds of repair take in eight more peers that it has not drained, until none is left. That happens only while it lacks blocks that it has room for. By arithmetic it takes ten minutes or more among 4,000, and a member that never answers must be revoked first.
