# 75.10: A node on an old disk says that a removed member's confirmed orders are abandoned

I, a model, found it with `check sim --rosters --gaps`. Seeds 26 and 80 of the first 80 show it at 971e8a31, and the second abandons 2,628 confirmed orders. It is a wrong answer, seen only in simulation, and it is fixed.

**How it showed.** A node started on a disk from before a member's removal. Its subscriber was told that the member's last confirmed orders were abandoned, and then got them again as repeats.

**Cause.** A node that is behind hears of the tape's end first, and then of the blocks that lead there. While it lacks their roster, it keeps one place for each chain, and it kept the one that it had heard last. An older block thus replaced the chain's true end. When the roster came, the chain was closed at the older place.

I first suspected the subscriber's cursor, and then my own change to the start. A trace of what the core was told showed the cause at once.

**Fix.** It keeps the farthest place. Places and closures wait until it has the newest roster that any block has named.

**Test.** `an_older_block_does_not_move_the_end_of_a_chain_that_waits_for_a_roster` in crates/proto/tests/venue/old_rosters.rs, which failed before the fix. Both seeds pass.
