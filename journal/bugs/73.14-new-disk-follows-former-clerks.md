# 73.14: A node with a new disk believes the first clerks' keys (a limit)

The journal knew of it, and a model that read the journal listed it. It is fixed for a node that hears any present clerk, and otherwise open.

**How it showed.** In virtual time, a sole founder that had handed over to four clerks made a tape of its own from block 0. A joiner that got those blocks first showed them as final.

**Cause.** A node follows whichever peer first brings a block that the clerks in office have signed. For an empty disk, those are the founders.

**Fix.** A node that starts among replaced clerks first asks each clerk that the roster names for its checkpoint. It leaps to the one of the latest committee, and proves older blocks from there. So a joiner now always leaps, if the clerks have ever changed.

Three more holes were closed later.

- A node now asks eight other members too, since any one true checkpoint is enough.
- A running node asks again when its tape has stood still for 10 s. The clerks may have handed over while it was cut off.
- An archive asks each source in the same way. Its readers wait meanwhile for the blocks that it has leapt over.

**Cost.** While new clerks are awaited, the first block after a long stop can take 2 s more.

**Tests.** `a_new_disk_does_not_follow_a_former_clerk_that_answers_first` and the two after it, in `crates/replica/tests/replicas/former_clerks.rs`, and `an_archive_does_not_follow_a_former_clerk_whose_tape_it_is_offered_first` in `tests/operate`.

## State

It is fixed wherever an honest peer or source gives a later checkpoint. No fix is possible if none does. The node's files and messages are then those of a venue whose new clerks have not started yet, which must go on trading. Withholding such blocks would stop every venue that admits a fourth member before that one runs. It takes a quorum of a former committee. `nor_one_that_alone_answers` is expected to fail.
