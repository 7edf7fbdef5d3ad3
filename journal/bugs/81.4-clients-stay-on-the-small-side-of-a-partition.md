# 81.4: Clients stay at a node that a partition has cut off from every clerk

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** A client with several endpoints moves to the next when its node is down or cut off.

**How it shows.** Seven nodes split into three and four, and the four are the clerks. A client has one endpoint on each side, and the large side goes on confirming. After 8 s, and in one run after 70 s, the orders of a Python publisher and of a new `evencast publish` still end as unknown. A Python subscriber gets none of the large side's orders. The first node's health has no refusal, and says `caught_up`, not `cut_off` and not `confirming`.

**Cause.** A node is `cut_off` only while it reaches under a third of the venue. `Health._is_unfit` in Python and `Health::is_unfit` in Rust do not look at `confirming`. A reader of the tape and a writer go by whether blocks come, but a publisher and a subscriber have no such rule.

**Test.** `tests/open_bugs/client_finds/clients-stay-on-the-small-side-of-a-partition.py` shows it, and passes with `CONTROL=1`.
