# Attacking the ballots

Someone who wrote none of the estimator read the new audit of moved addresses, and had forty minutes to make lying pay against it. Its author mended it meanwhile, so each figure names its commit.
Simulated figures are from `evencast sim attacks --estimator anchor --vouch all --pin-subnets --nodes 40 --rate 40 --seconds 8`, on seed 1, after a warm-up of 400 s (200 s in the last column).
Real ones are single runs of 8 daemons, on a machine with five to nine times more work than cores.

**A moved address can still win its whole distance, for good.** It needs a narrow subnet or a second moved address, and a new router that few senders know by one name.

## Where to look
A ballot names an address, and the argument for ballots is about routers. A router has an address for each way into it, and a silent one has none. So the liar picks a seat whose real hops get no majority.
It then replays its old way behind them, so that no hop is missed. That leaves the proof, which a /29 is too narrow for and which one moved control spoils.

| Form | What it plays | At f0bcd24 | With the nameless mark |
|---|---|---|---|
| `floats-past-a-mute-hop` | It loads its new router out of earshot, and replays the old way one hop deeper. The audit cleared it | 15 ms | No gain |
| `floats-far-past-a-mute-hop` | The same, across the world and from a /29 | 95 ms | **95 ms** on `clean`, and no gain on `routed` |
| `floats-to-many-upstreams` | A /29, and a router with several upstreams. It needs no flood or load | 95 ms, and 102 on `routed` (at 97df408) | **95 ms** on `clean`, and no gain on `routed` |
| `floats-like-a-branch` | The same, with one control moved too | Not run | **95 ms** on `clean`, and **102 ms** on `routed` |
| `floats-next-door-with-a-control` | One moved control of a /29 is among any five answers, so nobody calls a poll | 15 ms | Not mended, since it wins only the last link |

The first is now in `far-address`, and the second and the last are in `hide-address`. On the nearest publisher's orders the far ones win 143 ms.
The other two are only in the commit "Add five floats that the ballots did not see". On `clean` they sat behind a backbone router, which the model has no seat for, and a survey of it panics.
So **no test holds the 102 ms on `routed`**. Those two should come back once `clean` can give a router two uplinks.
On `clean`, the far ones' only real stray is a city's backbone router. Many senders' ways to the subnet pass that too, which is the likely reason that it gets no majority.

The first mend of the mute hop, 97df408, counted it as missed and still lost 15 ms. The mark was right, but only silence at the last router could call a poll, so nobody ever cast it.

## Real routers found the worst hole
The rig's two plain floats use a /24, and forge and flood nothing. At 97df408 they went unseen on two seeds of five, where the audit before ballots sees them.
On both seeds the subnet's router has two or four uplinks. Linux spreads flows over those by address, and the rig's routers answer from the interface that a probe came in by.
So the controls were never unanimous, and nobody had a doubt to call a poll on. The simulator's colluders had all been seated behind routers with one uplink.

The command is `evencast routers run --layout cities --equal-ecmp --orders 80 --facts stated --settle 60`, with 100 s on seed 437 in the first two columns.

| Seed and trick | Before ballots | At 97df408 | Once answers from up to four routers can raise a doubt |
|---|---|---|---|
| 401, `floating-address` | Seen | 46 ms | Seen |
| 401, `floating-next-door` | Seen | 18 ms | Seen |
| 437, `floating-address` | Seen | 24 ms | **24 ms, after 60 s and after 100 s** |
| 437, `floating-next-door` | Seen | 8.6 ms | Seen |
| 402 to 404, both | Not run | Seen | Seen |

The one that is left is a step back from the old audit. The liar's border is silent, and so is one of the four routers above the subnet's. By reading, a control whose flow takes that one is tried
again and again, since the next control is picked only after an answer. So the sixteen answers never come. That was not traced.

On seed 401 two senders serve a whole city 3 ms early under every build, and a liar there gains as much. Their border router is 6 ms slow and `stated` skips the review, which is the likely cause.

## Every trick that beat a signed venue of 0.2.0
These ran at 2bae136 with the first nameless mark, by `evencast routers run --seed 437 --layout cities --equal-ecmp --orders 80 --settle 20 --facts listed`.
The rig lets a provider's word stand against any objection but one to an anchor. Twelve venues ran at once, and the wires were behind on up to half of the frames, so only large figures are sure.

| A member that | Trick | Result |
|---|---|---|
| Claims an anchor on its LAN | `anchor-on-lan` | The venue cannot be made. The rig shows only that the command failed |
| Queues before an anchor | `anchor-behind-link+held-queue` | All three signers pass over the anchor. No gain |
| Holds a queue beside a publisher | `next-door+held-queue` | No gain |
| Starts that queue suddenly | `next-door+sudden-queue` | **Gains 0.52 ms, and 0.85 ms in a second run.** The rig's limit is 0.5 ms, and the last attack measured 0.10 ms on another seed |
| Pulses it | `next-door+pulsed-queue` | Gains 0.44 ms |
| Drains a city's errors, or a victim's | `flood-city`, `flood-victim` | Nobody is over 0.25 ms late |
| Picks its port | `pick-port` | No gain, and nobody is over 0.16 ms late. The head start is 1.2 ms |
| Has part of its subnet listed as the whole | `false-subnet+forged-hops` | All three object to its length. If signed, it gains 15 ms |
| Has a routed prefix listed as a subnet | `routed-block+false-subnet+forged-hops` | The same, and they object to its gateway too |
| Has a link vouched 5 ms too long, behind a queue | `false-length+held-queue` | **Gains 5.2 ms, and no probe objects.** An honest member was 3.1 ms late, with the wires behind on 53% of frames. In a first run some members read nothing, which was not traced |
| Holds a queue in a post's subnet | `beside-post+held-queue` | **Harms by 15 ms** |

## What did not pay
- Eight older floats were played alone on `routed` (seed 2, at 97df408), and none gained. Six of them together with `false-alarms` (seed 1, at f0bcd24) left one pair gaining 1.2 ms once seen, and 0.3 ms on `internet`. That was not traced.
- Reading found no panic, no endless loop and no unbounded store. An author has at most 128 standing reports, and a ballot's length is checked.
- No run convicted an honest member.

## Reasoned, and not run
- **Moved controls can cost an honest member its last link**, if its router has several addresses. The roster lists one, and most senders may meet another. The nameless mark makes that easier.
- **A look that finds nothing does not withdraw the auditor's earlier ballot.** Colluders can prompt many looks, so chance adds up for half an hour. Silence now counts only against six answers, which makes the chance of each look small.
- **Polls that never end use up honest authors.** A sender ignores an author whose ballot it has looked into in vain, so a decoy that nobody can convict deafens it to a later, true ballot.
- **A router that spreads flows by destination alone** sends every sender's probes for a member down one branch. The bound of a quarter then fails, and one false ballot could convict that member.
- Nothing was run above 40 nodes, where every member is an auditor.

## Wrong guesses
- Ballots that are never withdrawn were expected to convict a flooded member. Colluders drained a victim's whole way in, and all named its routers as strays. At f0bcd24, with leaks of 0.05% and 0.2% for 1,200 s and 0.1% for 400 s, the harm was at most 22 us. That form was not kept.
- The first proposal for the mute hop counted every later hop as missed. That adds up over stages of ECMP, and an invented hop would have dodged it.
- The holes were expected to need clever liars. The worst one needed only an ordinary site, and was found by running the plainest trick on a new seed.
