# 73.14: A node with a new disk believes the first clerks' keys (open)

The journal knew of it, and a model that read the journal listed it. It is fixed for a node that hears any present clerk, and otherwise open.

**How it showed.** In virtual time, a sole founder that had handed over to four clerks made a tape of its own from block 0. A joiner that got those blocks first showed them as final.

**Cause.** A node follows whichever peer first brings a block that the clerks in office have signed. For an empty disk, those are the founders.

**Fix.** A node that starts among replaced clerks first asks each clerk that the roster names for its checkpoint. It leaps to the one of the latest committee, and proves older blocks from there. So a joiner now always leaps, if the clerks have ever changed.

**What stays open.** If no present clerk answers, the node follows the old ones. It cannot do otherwise: its files and messages are then those of a venue whose new clerks have not started yet, which must go on trading. Withholding such blocks would stop every venue that admits a fourth member before that one runs. An archive has the same fault if its first source is false. Either takes a quorum of a former committee.

**Test.** `a_new_disk_does_not_follow_a_former_clerk_that_answers_first`, and `nor_one_that_alone_answers`, which is expected to fail, in `crates/replica/tests/replicas/former_clerks.rs`.
