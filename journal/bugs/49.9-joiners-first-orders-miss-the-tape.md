# 49.9: A joiner's first confirmed orders are in no block

[The tape's long record](../tape-record.md), by a model, found it once at c97c039a, with witnesses. Its grade is Loss, and it is fixed.

**How it shows.** A member joins a venue whose logs and tapes wrap, and takes about 45 s to catch up. Its first 165 orders are confirmed over the next 20 s, and none comes on the tape, though blocks go on.
Every node then loses power. The orders stand in the stream for good, and are in no block. Their publisher lost no disk or key, and kept its seat for twelve minutes more.

**Cause.** Its next opening probably passed over them, as in [41.1](41.1-the-tape-and-the-witnesses-differ.md). Why the clerks had not taken them for 20 s is not known.
Where the tape alone confirms orders, that would delay a joiner and lose nothing.

**Test.** There is none.

**Since the tape decides**, an order is confirmed only by its block, so this loss cannot happen. The record's Taped checks every confirmed order for it.
