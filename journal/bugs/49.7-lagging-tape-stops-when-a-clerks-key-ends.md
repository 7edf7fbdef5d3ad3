# 49.7: A tape that is behind stops, with all clerks voting, after a clerk's key has ended

[The tape's long record](../tape-record.md), by a model, found it in two builds in which the tape alone confirms orders. Its grade is Stall, and it is open.

**How it shows.** Five clerks are short of cores, and their tape is 15 s behind. The signers revoke one clerk's key. The other four all say that they vote, and make no further block in four minutes.
No order is confirmed, and a node that starts stays `catching_up`. Starting all five again from their saved files does not cure it.

In a second record, one of four clerks got a new disk and another rotated its key. The tape was over 20 s behind, and then made no block for a minute. A restart cured that one, so its cause may differ.

**Cause.** It is not known. No record with witnesses showed it.

**Test.** There is none yet. `tests/record/stalled.py` shows the first case from its saved files, which are too large to keep here.
