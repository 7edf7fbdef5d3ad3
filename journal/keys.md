# Orders under a key that has gone

This design has been replaced by [closings](closings.md), and its rules about clocks by [promises on disk](keeping-word.md).

## The problem
Four faults lost orders in silence or stopped a node for good. Each followed a revocation, a rotation or a removal:

- A member with a new key and an empty disk fetched its own old batches 7,000 times a second, and could take none.
- A former key was honoured only straight on from the head. Once logs had wrapped, a new disk could neither take nor skip its batches.
- A poll called everything after a revoked batch "past retention", so the gap swallowed the new key's orders too.
- A leaver's key was remembered for 30 s, by running nodes only.

They share an assumption: that a batch is genuine if and only if a key in today's roster signed it. Former keys, the leavers' grace and the
false floor were three exceptions to that rule.

## Options
| Option | What goes wrong |
|---|---|
| List every old key in the roster | A revoked key is in a thief's hands, so it could forge history for any node that is catching up. |
| Record the chain's head in the revocation | Whoever edits the roster must know the head, while orders are in flight. |
| Walk back by hash from the new key's first batch | All of the history must be held in memory before any is proven. A leaver has no new key. |
| Poll 12 random peers | Colluders win one draw in 14,000 (computed), and may try every second. |
| **Ask the publisher's witnesses** | One more round trip for each window. |

I built only the last. It adds no assumption: under a third of the witnesses are false already, so a third who hold a batch include an honest one,
and a confirmed order is on at least that many honest disks. The core now needs no old key. What too few witnesses hold, the publisher signs again.
A batch's hash does not cover its signature, so its place in the chain stays.

That same fact nearly made a hole: a source could spoil good signatures and have the batches taken as unproven. So a witness's answer must match the
signature too. I also first counted votes by sequence number alone. A colluder could then have slipped a batch in under honest votes for a later
one, so votes now count only within one run that is linked by hash.

## What the campaigns found
All are simulated, with `evencast check sim --rosters`. The first build passed every test that I had written by hand.

| Run | Seeds broken | Cause |
|---|---|---|
| Plain | 1 of 1,500 | Two witnesses had promised a higher number, and a third held a stray that nobody could prove. The publisher counted that one as able to agree, so it never raised its proposal. |
| 20,000 orders/s | 2 of 4 | A key went in the middle of a lossy catch-up. Batches taken before it split the rest into short runs, each costing a round trip: 200 orders/s. |
| Wrapped logs | 3 of 400 | After a long absence each witness kept only its last batch, and those differed. None had a third behind it. |

For the last I guessed that peers were stuck at a hole, and let those inside it count towards a gap. That mended none of the three seeds. It was the publisher that was stuck,
and the proof that it needed was in its own log, among the batches that it had signed.

A later run found an older fault in 1 seed of 1,500: a roaming subscriber was told that confirmed orders were abandoned. Each start jumped 4.2 million numbers, which is 4.2 s of the clock that they follow,
so three quick starts ran 14 s ahead of it. The publisher then lost its disk and the whole venue its power, and with that its promises. The next epoch was lower than one stranded at a peer.
I had thought that this needed a clock set back. The jump is now half a second, and an epoch waits for the clock to reach its number. Promises on disk would cover a clock set back too, but need a new kind of record.

The run after that found another, again in 1 seed of 1,500. A publisher opened an epoch over a stray, accepted orders, and crashed before any left. At its next start it fetched the stray, and dropped
the accepted orders because they no longer followed its head. It now sends them, and passes over the stray again. Each change of timing has shown one such seed, so rarer ones probably remain.

## Strays that differ
A publisher with a new key and an empty disk has no such proof. If over a third of its witnesses held strays that differed, with under a third behind each, it could neither fetch those nor gather a quorum, and stayed
`catching_up`. That broke 1 seed of 1,500, after several lost disks in a row.

The quorum had asked too much: that two thirds hold nothing newer. It is enough that for each branch, two thirds do not hold that one. So a witness now names the batch that follows the publisher's head, and
when a peer asks whether to follow the opening, only those on its own branch object. Taking a stray on one witness's word would also have ended the wait, and let a thief of the old key put orders in the new holder's name.

What is left is a witness whose log no longer has the batch after the publisher's head. It cannot name its branch, so it counts against every one.

## Testimony for a key that has not yet come
Thirty minutes of real daemons broke a promise that 3,000 simulated seeds had not. A node that was away while the signers replaced a key fetched the new holder's batches before it had the new roster. To it that key
was just one more that its roster lacked, so it took them on testimony, and its subscribers saw them 0.9 s before `key_replaced`. I had assumed that an unlisted key is always an old one.

Checking such a batch against every key that the member ever had would cost a signature for each, and the core holds no such list. Refusing all testimony while any peer claims a newer roster would let one liar stop it.
Instead a witness says how many replacements of that key it knows, and is ignored if that is more. Enough witnesses always include an honest one, and a liar can only silence itself.

The same run showed a wiped node 80 s behind, and flapping `cut_off`. Under loss it fetched batches again that it already held unproven, and failed each signature again the slow way, while the answers to its roll call waited behind them.
It now skips what it holds, and a roll call's deadline waits for the backlog.

That did not end it. Two more runs of 30 minutes each had a wiped node over 60 s behind, and removed before it caught up, so its subscribers lacked about 4,150 confirmed orders. Its counters show about 250 failed signatures and then
30,000 to 80,000 batches dropped as over the rate: the fine for each round's first unproven batch falls on honest sources too, until nothing that they send is checked. Refunding the fine when the witnesses prove the run should mend it, and is not built.
Skipping the checks within a run was turned down, since a source could then have a present key's batch stored with a spoiled signature.
