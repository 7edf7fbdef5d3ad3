# Seats that are gone

## The problem

[Quorums that share a third](quorums-that-share-a-third.md) assume that every clerk who has left may still be voting, honestly and unaware. So empty seats added up while a committee awaited its successors ([84.1](bugs/84.1-two-revocations-stop-a-waiting-handover.md)), and a tape that 0.4.0 kept with two of four stopped at the upgrade ([84.2](bugs/84.2-upgrade-stops-two-remaining-clerks.md)).

## Options

| Option | Verdict |
|---|---|
| Give the new holder the old seat | The old holder may still vote in it. |
| A committee that no roster names | It has no number, and 0.4.0 would refuse its certificates. |
| No vote for a block that names a roster which the clerk lacks | Sound, but every roster would stop the tape until a quorum had it, and some nodes learn of a roster from the tape. |
| **No entry to an epoch without the roster that it began under** | Kept. That block is final, so the clerk can fetch the roster. |

## The rule

Of `n` seats, `f` may be false. Say that `g` had left by the roster under which the epoch began, and that `r` are left now. Whoever signs for one of the `g` is false. A full quorum that uses `k` of them shares at least `r + g - f - k` seats with the rest, of which at most `f - k` are false. So the rest are safe if `r + g > 2f`. Two rests under different rosters share the smaller, so also `r > f`, which was the whole rule of 0.4.0. That release therefore accepts every such certificate. Seats beyond `3f + 1` do not count towards `g`, since [7.2](bugs/7.2-stray-under-an-old-key-stops-the-start.md) uses those.

A certificate does not say when its epoch began. It is conclusive all the same if its block names a roster, and all whom that roster leaves have signed. An honest one of them has reported the roster, since a clerk reports none that ends its own key. That clerk voted afterwards, so it knew that the rest were enough.

**A wrong guess.** I first took a seat for gone once any final block named its roster. But a clerk can vote for that block without having the roster.

**Cost.** Each removal or revocation of a clerk in office makes a new epoch, unless the successors take over first.
