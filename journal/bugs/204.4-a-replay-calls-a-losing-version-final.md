# 204.4: A replay calls a losing version final, and its subscriber then gets nothing at another node

A random series showed it on real daemons, as two missing `repeat` marks, while a model [recorded clients through removals and outages](../records-through-removals.md). It breaks the promises that `final` names only orders on the tape, and that a saved cursor is valid at any node. It takes one member that signs two versions.

**How it showed.** A node's log had the version that lost, then 3 MB of other orders, and then the abandonment. The publisher was barred. A subscriber that was slow enough to meet a tick between the two was told `final` for the losing version, and later `abandoned` for the same numbers. That had two effects:

- A subscriber with a bookmark got an order that both versions share twice, with no `repeat`.
- A Python subscriber that saved its cursor there, and resumed at a node with only the true version, was disconnected again and again. It got no order of any publisher in the 10 s that we waited, and raised nothing.

The script showed all of that in 3 of 3 runs. Release 0.5.0 gave the false `final` and the unmarked order in its one run. The control, in which the publisher loses its disk instead, passed each time, and once also with a removal after it.

**The cause, by reading.** `is_on_the_tapes_chain`, in crates/api/src/finality.rs, knows a losing branch only by `Reader::refused`, which has one record for each publisher. The closing of a barred chain replaces it. No opening jumps over the branch, so `may_be_stray` does not know it either. The cursor then forgets those orders' marks. At the other node `Cursor::in_doubt` is empty, so the subscriber takes the node for the one that has the false version, and waits for it for ever.

**The fix.** If a publisher's chain has ever gone back, and the subscriber has more of the log to read, it is told `final` only if the last batch that it was given is in the chain as that now is. The same goes for a slow live subscriber, and for the copies of a writer's order that a node holds back. A subscriber that keeps up pays nothing, and one that is behind one entry in a map for each batch.

A cursor that has already taken a false `final` stays as it is. Remove that publisher's entries from it.

**Test.** `a_replay_does_not_call_a_version_final_that_its_barred_publisher_lost_with`, in crates/api. The tester's script failed without the fix, and passed with it, as did its control.
