# 19.2: Once a member has equivocated, one lost disk or leaver keeps its confirmed orders from half the venue

The fifth core tester, a model, found it. Its grade is Loss, and it is fixed, as far as the witnesses can tell the versions apart. It is a way round the fix for 2.9.

## The promise

Even a dishonest publisher cannot withdraw a confirmed order (D17), and an order outlives its publisher's key while under a third of the witnesses have left or lost a disk (D1).
The victim of a key's thief is in the same position. Once the faults end, every node catches up (D15).

## How it shows

In a venue of seven, two processes with node 1's key sign orders under the same numbers. Nodes 6 and 7 are given one version, and nodes 2 to 5 confirm the other. The cut heals, and the member is barred.
Node 2, which is one witness of six, replaces its disk meanwhile.

Nodes 6 and 7 then keep the false version for good. Node 2 gets nothing of the chain at all, not even an earlier confirmed order that all five others hold. No subscriber is told `gap` or `abandoned`.
These nodes say `caught_up` at some times and not at others. If node 2 leaves instead, nodes 6 and 7 stay as they are too. If it keeps its disk, all six have the confirmed orders within seconds.

## The cause

- `Disputes::put_to_the_vote` in crates/proto/src/confirm/dispute.rs needs two thirds of the witnesses to have acknowledged the true batch. A confirmation leaves no more than that, so one loss is too many. An appeal has the same threshold.
- A new disk would stand by what over a third have acknowledged, but it cannot fetch that. For a barred member, `Inquiry::ask` in confirm/inquiry.rs needs a decisive number, here four, to name one batch.
- `Inquiry::conclude_with_this_jury` goes back by about one batch for each question where two versions overlap, and stops after four. So it never comes to the part that both have in common.

## The fix

What matters is that no other version can have been confirmed.

- A witness that holds nothing past the asker's head has acknowledged no other version, so it counts towards the decisive number, as the asker itself does. A third must still name the batch. The new disk thus gets the true version, stands by it, and restores the two thirds.
- In a dispute over a barred member, a decisive number of acknowledgements is enough. The margin up to two thirds guards an honest publisher against the holders of its stray, and stays for those. It was the one vote that a leaver took away.
- An inquiry into a barred chain searches for what the versions have in common, in growing steps and then by halves. That can take up to 72 questions, in place of 4.

`crates/proto/tests/venue/disputes.rs` has a test of the first two, and one of the third.

## What cannot be fixed

Of six witnesses, let four confirm one version while two hold the other, and let one of the four then turn false and name the other. A node now hears three for each. It would hear just the same if the other version had been confirmed, by those three and a false one of the first.
So whichever it chose, it could lose a confirmed order, and it stays where it is. The same holds once so many holders have left that the rest are no longer decisive. Only a key that has signed two versions can bring this about.

**Since [the tape decides](../one-answer.md).** An even split ends with one version everywhere. `an_even_split_ends_with_one_version_and_the_fetches_die_down` shows it.
