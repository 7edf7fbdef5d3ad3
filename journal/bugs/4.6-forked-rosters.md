# 4.6 The roster could fork, and raise no alarm (a limit)

**Found by** a reviewer of the code and two testers, all models.

**How it showed.** `venue sign` signed two rosters of one number, when it ran twice at once or reached the key through a link. A node on the losing side of a fork raised no
alarm once the others had moved on. In release 0.2.0 a member could also fork the roster with rival keys, or lift its own bar.

**Cause.** The list of what a key has signed had no lock, and lay beside the name that was given. A node asked only for the roster after its own, which proves nothing.

**Fix.** Release 0.3.0 had [ended members' own changes of key](../rekey-by-request.md). The list is now locked, and lies beside the real file. A node that is offered a
roster which does not follow its own steps back through the peer's chain, one fetch at a time, to the roster at which they part. A node that is ahead fetches too.

A signer who means to sign twice can delete the list. So the default threshold now makes any two sets of signers share two: 4 of 5 where it was 3 of 5, and 3 of 3 where it was 2 of 3.
`propose`, `review` and `sign` say what one signer could do alone under any weaker choice.

**Cost.** Three signers must now all sign, so one lost key stops every change. Two signers always had that price. The manual asks for four, which have neither weakness.

**What is left.** A venue that has chosen 2 of 3, as release 0.2.0 advised, can still be forked by one signer. No rule for nodes can prevent that and still do what that threshold says.
Call the signers A, B and C, and cut the venue in two.

1. If C is away, the nodes on one side must take a roster that A and B have signed, or one absent signer would freeze the venue.
2. If B is away, the nodes on the other side must take one that A and C have signed.
3. Now let A be dishonest, and let B and C each be on its own side of the cut. Each side sees exactly what it saw in its own case, so each takes its roster.

Votes by the members would only move the choice: a liar who splits them evenly then freezes the roster, and a venue could no longer remove a majority that has gone.
Nodes raise `roster_alarm` when the two sides meet. Such a venue can name a fourth signer with `propose signers`.

**Tests.** `crates/roster/tests/rosters/forks.rs`, whose `by_default_one_of_three_signers_cannot_fork_the_roster` was an expected failure before, `by_default_no_one_of_four_or_more_signers_can_fork_or_freeze_the_venue` beside it, and
`a_key_signs_one_roster_of_a_number_by_whatever_name_and_however_many_at_once` in `tests/operate/proposals.rs`.
`nor_can_one_where_two_of_three_are_enough` in forks.rs shows what is left.

## What was argued before the permit

Another model checked the argument, and no fix is possible for either part.

- **Two of three.** The argument is older than the tape, so I asked whether the clerks could choose between two rosters. They cannot choose for a roster that restarts the tape, which must work when every clerk is gone. A dishonest signer can get one signed on each side of a cut. Refusing that threshold would freeze the venues that have it as soon as one key is lost.
- **Three of three.** Any rule that lets two signers replace a lost third key is a threshold of two, since no node can tell a lost key from a silent one.

Mending a split [can no longer stop the tape](82.1-mended-split-stops-the-tape.md).

## State

No command names such signers any longer, as [the permit's entry](../founding-permit.md) describes. A venue that named 2 of 3 under an earlier release keeps that limit until it names more.
