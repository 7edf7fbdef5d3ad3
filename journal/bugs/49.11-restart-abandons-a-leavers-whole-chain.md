# 49.11: After a removal and a restart, a subscriber is told to abandon all of the leaver's orders

[The tape's long record](../tape-record.md), by a model, found it at 8dd40545, where the tape alone confirms orders. Its grade is Wrong. Its author mended it in 4f305279, and no later record has shown it.

**How it shows.** A member is removed, and about 3 s later a subscriber's node is killed and started. The subscriber resumes, and is told `abandoned` from number 0. It is then shown the leaver's confirmed orders again, most of them not marked as repeats.
That happened once in each of two records, to three subscribers. They were told to abandon 7,090 confirmed orders in all, and were shown 4,898 again unmarked.

**Cause.** The replay at a start told that the chain was closed, and not where it ended.

**Test.** The tester's one short script had no restart, and did not show it.
