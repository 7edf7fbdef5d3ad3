# 128.5: After a restart that takes given-up blocks back, a node serves the tape that it replaced (open, no test in CI)

A tester, a model, found it on real daemons.

**How it shows.** The signers restart the tape at block 17, and some nodes and an archive follow it to block 22. The signers then restart it again at block 34 of the old tape. Those nodes and the archive leap to the new tape, list blocks 22 to 29 as missing for good, and serve their own blocks 17 to 22, which are on no tape any more. Where the peers had retired more, the node stopped instead, and blamed the clerks.

**Cause.** A restart names only a number and a hash. A tape that ends before that number cannot tell whether it leads there, and is taken to be merely behind. The mender later sees that the hashes do not join, but only refuses the fetched blocks.

**What is done.** `venue review` now fails for such a restart beside the node whose tape it names, and the manual says what to do at the other nodes and at archives. Both remedies worked on real daemons, at an archive that had one file.

**What would fix it.** Once hashes from the named block lead to a block whose parent differs from the held one, the held blocks back to the earlier restart are proven astray, and must leave the files. That needs a cut in the middle of a tape, for nodes and archives alike, and was not built. Doubting every block since an earlier restart needs no hashes, but would hide months of sound blocks at an archive that is only a little behind at the second one.

**Script.** `tests/open_bugs/core_finds/taken-back-blocks-leave-another-tape.py`. It showed the bug in its one run, and its control did not.
