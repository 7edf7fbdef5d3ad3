# 208.2: The chains that return from a partition fill the proposals

A model found it in simulations, as part of [160.3](160.3-the-tape-stops-when-many-are-barred.md), which stays open.

**How it showed.** After a partition healed, the leader of 31 clerks had 105 MB to send in one second, and the tape fell 5.4 s behind.

**Causes.** A print names only one of a chain's last 32 batches, so each older entry went whole, in 42 bytes. And each report repeated its late rows of every such chain, which differ from clerk to clerk.

**Fix.** A block's entries of such a chain go as a run: the last one whole, and each before it in under four bytes. A reader that lacks some fetches the last with its ancestors. A chain that is over 1 s late is named in every fourth slot. [catching-up](../catching-up.md#fewer-bytes-after-a-partition) has the figures.

**What it costs.** Such a chain waits up to 150 ms longer for each step. By reading, a clerk of release 0.5.0 cannot make a run out, and asks the leader for its rows, which takes up to two round trips.

**Tests.** `a_late_stretch_of_a_chain_takes_under_four_bytes_a_batch_and_is_fetched_by_its_last` and `reports_stay_small_while_the_tape_is_stuck`, in crates/tape.
