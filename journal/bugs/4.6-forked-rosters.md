# 4.6 The roster could fork, and raise no alarm

**Found by** a reviewer of the code and two testers, all models.

**How it showed.** `venue sign` signed two rosters of one number, when it ran twice at once or reached the key through a link. A node on the losing side of a fork raised no
alarm once the others had moved on. In release 0.2.0 a member could also fork the roster with rival keys, or lift its own bar.

**Cause.** The list of what a key has signed had no lock, and lay beside the name that was given. A node asked only for the roster after its own, which proves nothing.

**Fix.** Release 0.3.0 had [ended members' own changes of key](../rekey-by-request.md). The list is now locked, and lies beside the real file. A node that is offered a
roster which does not follow its own steps back through the peer's chain, one fetch at a time, to the roster at which they part. A node that is ahead fetches too.

A signer who means to sign twice can delete the list. So the default threshold now makes any two sets of signers share two, from four signers up: 4 of 5 where it
was 3 of 5. With three signers, only 3 of 3 would do that, and then one could freeze the venue. There one dishonest signer can still cause a fork, if the other two sign rival proposals.

No threshold mends that. If one signer cannot freeze a venue of three, then two are enough, and two pairs can share just the dishonest one. Nodes cannot choose between the two
rosters either, since each may meet only one for as long as a cut lasts. A default of 3 of 3 would trade a fork that needs a liar, and raises the alarm, for a venue that one lost key freezes for good.

**Tests.** `crates/roster/tests/rosters/forks.rs`, `by_default_no_one_of_four_or_more_signers_can_fork_or_freeze_the_venue` beside it, and
`a_key_signs_one_roster_of_a_number_by_whatever_name_and_however_many_at_once` in `tests/operate/proposals.rs`.
`one_of_three_signers_cannot_fork_the_roster` in forks.rs shows the open part.
