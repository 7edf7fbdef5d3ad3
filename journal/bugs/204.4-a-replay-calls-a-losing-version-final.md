# 204.4: A replay calls a losing version final, and its subscriber then gets nothing at another node (open, no test in CI)

A random series showed it on real daemons, as two missing `repeat` marks, while a model [recorded clients through removals and outages](../records-through-removals.md). It breaks the promises that `final` names only orders on the tape, and that a saved cursor is valid at any node. It takes one member that signs two versions.

**How it showed.** A node's log had the version that lost, then 3 MB of other orders, and then the abandonment. The publisher was barred. A subscriber that was slow enough to meet a tick between the two was told `final` for the losing version, and later `abandoned` for the same numbers. That had two effects:

- A subscriber with a bookmark got an order that both versions share twice, with no `repeat`.
- A Python subscriber that saved its cursor there, and resumed at a node with only the true version, was disconnected again and again. It got no order of any publisher in the 10 s that we waited, and raised nothing.

The script showed all of that in 3 of 3 runs. Release 0.5.0 gave the false `final` and the unmarked order in its one run. The control, in which the publisher loses its disk instead, passed each time, and once also with a removal after it.

**The cause, by reading.** `is_on_the_tapes_chain`, in crates/api/src/finality.rs, knows a losing branch only by `Reader::refused`, which has one record for each publisher. The closing of a barred chain replaces it. No opening jumps over the branch, so `may_be_stray` does not know it either. The cursor then forgets those orders' marks. At the other node `Cursor::in_doubt` is empty, so the subscriber takes the node for the one that has the false version, and waits for it for ever.

**A proposed fix.** In a replay, say `final` only if the last batch that the subscriber was given is the one that the log's chain now has at that place. A subscriber should also stop blaming a node that has caught up.

[The script](../../tests/open_bugs/removal_finds/replay-calls-a-losing-version-final.py) takes 35 s.
