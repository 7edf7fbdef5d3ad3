# 210.3: The example book cannot present a token, and advises what was just done

A tester, a model, found both on real daemons of 8faa7a69.

**How it showed.** At a node with any token, book.py and maker.py ended in a traceback. A replica that was started with `--archive`, at a node that had retired the block after the snapshot, was told to start with `--archive`.

**Cause.** Python read `EVENCAST_API` and `EVENCAST_CA_FILE`, but not `EVENCAST_CREDENTIAL_FILE`. The book asked the archive only for a snapshot, and never looked at an attestation's outcome.

**Fix.** Python reads the variable, and the book also has options for the node's token and the archive's. It reads from the archive until it comes to the node's first block. It says when nothing was restored, and when an attestation fails. To list the archive among the reader's endpoints would have been shorter, but both would then need one token, and the book would stay at the archive.

**Tests.** `test_the_examples_present_a_token_and_say_when_it_will_not_do` and `test_a_book_reads_from_the_archive_what_its_node_has_retired`.
