# 191.1: A near member that drips keeps a node from starting, or a replay waiting

A model found it by reading, and showed it on unchanged daemons with one false member. It broke "Colluders cannot make an honest peer late, or stop it".

**How it showed.** A restarted node's nearest peer answered each fetch with one batch, and said that it had one order more. In six restarts of ten, the node said `catching_up` for as long as it was watched, which was up to 120 s. A replay that needed 1,000 retired orders had nothing after 60 s in the same way.

**Cause.** `Want::review` and the backfill kept a source after any round that brought anything, and otherwise chose the nearest again.

**Fix.** Both now use `Turns` (crates/proto/src/repair/turns.rs). While a chain is behind the tape or holds up the start, and in any backfill, a source's turn ends after 2 s. The next goes to whoever has gone longest without one. So each false source that is chosen costs 2 s, and an honest long fetch changes its source every 2 s, at times to a farther one. In a backfill, that takes a new poll. The turns last from one hole of a replay to the next. Before they did, the replay above took 25 s on real daemons.

**Turned down.** Keeping a source that fills a fair part of the window needs a threshold, which a false source can just meet and an honest slow link can miss. A count of its pieces can be padded with junk. Only a try of another source shows whether there is a better one.

**Test.** Three tests in crates/proto/tests/venue/sources.rs. With no end to a turn, the node had about 300 of 1,000 batches after 6 simulated seconds in the first two. The first form of the start's test passed without the fix, because its false source also spoiled its answer to the poll about lag, and so lost its place after a second.
