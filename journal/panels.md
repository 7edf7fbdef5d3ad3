# What a sender may take from a split panel

Figures are simulated.

## Several beacons
A router has another address on each way in, so on `routed` and `crowded` no one beacon has a quorum. A set whose voters make a quorum between them holds
an honest one, so its nearest is safe to credit. But it may hold the colluders' too. They named the busiest publisher's own router for every
honest member, and at 500 nodes those members were 92 to 131 ms late for senders in that city.

| Option | | |
|---|---|---|
| One beacon or none | Safe and harmless, but `crowded` never started, since each sender had to trace every subnet | Lost |
| The nearest of a covering set | The harm above | Lost |
| Drop beacons with few votes | Colluders cast about 5 of 32 for one address. Honest voters in a fabric cast fewer for each | Not built |
| Drop beacons far nearer than the member's own answer | A liar answers late, and so drops the honest ones | Not built |
| **Mark each beacon that the quorum holds without. A sender may skip one such, if it is 8 ms nearer than the rest** (3878980) | What is left still holds an honest vote | Chosen |

The first version let a sender skip the beacon that its own survey had found, and credited 6.4 ms too much behind muted routers. Its threshold was
1.6 ms, which two honest beacons can differ by. A false beacon within 8 ms can still make a member up to 4 ms late until it is traced.

This mends `clean`, and not `routed`. There honest voters are so scattered that the colluders' beacon is often needed for the quorum, and so cannot be skipped. Under
`rush-panel`, with 150 nodes and nothing vouched for, 14 honest members were over 10 ms late on average and the worst 45 ms. 65% of nodes had been fair after 450 s.
What I would try next is a second round, in which voters ping each named beacon and strike those that are not close from where they stand.

## The lone survey
A host behind a sender's own router sees that sender's probes from the second hop on, and can replay its whole way to the far end of the world. That won 143 ms
from one sender three times, by three ways of making the sender survey alone: a flood, a split panel, and a slow one.

| When the panel agrees on nothing | Gain | Cost to the honest, 300 `routed` nodes with nothing vouched for |
|---|---|---|
| Survey alone | 143 ms from one sender | None |
| Credit nothing (204fefb) | None | 14 members late by their whole distance, since in a wide fabric no six beacons have a quorum |
| **Survey alone, capped by the six commonest beacons** (ca02756) | None found | None disputed, at 100 nodes |

The chosen cap is weaker than a quorum: colluders could supply all six if honest voters never agree and six colluders sit on the panel. An uncapped
survey is left only where a third of the venue is down, and in venues of up to 32.

"Down" first meant that half the panel had not voted by its deadline. Fifteen liars behind one router slowed the surveys enough for that. It now counts
sessions, and a panel that is up gets three minutes. Without that wait, honest members with no blind address were ruled on with a third of their votes.

## Gain that was not gain
Several twin runs showed 100 us to 10 ms of gain because the *honest* twin was late: a survey had run short of tokens, or a late vote had replaced a
finding and left the peer with no credit until the new beacon answered. Each was a real fault, and was mended as one. A peer now keeps its credit while a
better finding is timed.
