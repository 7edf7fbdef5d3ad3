# 203.1: A member's copies to a third of the clerks stop the tape (open, no test in CI)

A tester, a model, found it at 9908af50, on unchanged daemons beside one altered member. [180.9](180.9-offered-shares-hold-up-the-tape.md) had named it as left, if a member could outrun the repair. A member can switch the repair off instead.

**How it shows.** A member that is no clerk sends 12 MB/s of timed copies to two clerks of four, which is within the permitted 16 MB/s. For each batch it gives the other two an empty batch with the same end and a made-up parent. The tape stopped within about a second in four runs of four. In the one run that waited for its return, the member fell silent after 8 s, and the next order was confirmed 55 s later. The member is not barred, so it can do this again. Release 0.5.0 stopped too, in one run. With the same bytes and no empty batches, the longest confirmation took 0.15 s.

On loopback, 3 MB/s did no harm. With links of 75 ms, 2 MB/s raised the longest confirmation from 0.7 s to over 3 s, in one run of each.

**Cause.** The empty batches wait behind a hole. `Streams::has` (crates/proto/src/stream/mod.rs) then says that the node has a batch with that end, whatever its hash, so `take_in_proven` drops the true one as a repeat whenever repair brings it. A fork with an empty batch only counts as abandoned. The rows count, since a third name them, and the other clerks must fetch them over the clerks' links, which carry under 5 MB/s. Each view that times out makes the next proposal larger. The bound of 180.9 covers only offers.

**Options.** A stream could keep no empty batch behind a hole, or compare hashes before it calls a waiting batch a repeat. That ends this trigger. A member can also slow its own repair by spending its allowance with offers, though that did not stall the tape at 10 MB/s. So a report should name only so many bytes of one publisher, or a long path should count only once a quorum names it, as [badly-served-batches](../badly-served-batches.md) describes.

**Test.** `tests/open_bugs/t3member_finds/copies_to_a_third_stop_the_tape.py`.
