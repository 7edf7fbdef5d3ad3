# 186.3: Junk from anybody keeps a node from catching up by letters

A model's code review named it, and another model showed it on unchanged daemons in [a check of the core's guards](../checking-the-cores-guards.md). It needs no key and no altered build. It breaks the promise that a node which was away while its peers changed needs no new venue file.

**How it showed.** A node was away while its four peers moved to new addresses. A plain socket sent it 2,000 datagrams of 128 bytes a second, which is 2 Mbit/s, each with a letter's first two bytes and then random ones. In three runs of three it still said `cut_off` after 90 s, and it was back 3 to 5 s after the junk ended. With another second byte it was back in under 5 s, in two runs of two. At 500 a second it was back in 4.7 s, in one run.

**Cause.** `Letters::open` (crates/roster/src/gossip/letters.rs) spends one of the round's 256 places before it checks the tag, and all senders share them. Once they are spent, no letter is read until the next round, not even the answers to the node's own questions. `Mailbox::post` has one such bound too.

**Fix.** Letters have three budgets: for answers that repeat the recall's token, for the keys that the node knows, and for strangers. The secret that is agreed with a known key is kept, so a forgery under one costs a hash and spends nothing. In a flood, the letters that are opened are drawn by lot from the whole round. The node of the script was then back in 4.6 s, in one run.

**What is left, by reading.** A peer that has changed its key is a stranger, so junk still slows its offers in proportion. Anybody with any key can also make offers, and hold the one recall for 120 s by sending a piece every 2 s. Neither has been run.

**Test.** `junk_under_any_key_does_not_keep_a_node_from_peers_that_have_moved_or_changed_their_keys`, in crates/roster/tests/rosters/letters.rs.
