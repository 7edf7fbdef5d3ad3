# 193.3: A stranger with any key keeps a node from catching up by letters

It is what remains of [186.3](186.3-junk-letters-keep-a-node-out.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

A node was away while its four peers moved. A socket with a fresh key offered it a roster 20 times a second, and answered each question with one more piece of junk, which is about 35 kbit/s in all. It needs only the node's public key and the founding's digest, which every venue file has. The node still said `cut_off` after 60 s, and was back 7 to 11 s after the letters ended.

It showed in 3 of 3 runs, and in one run of release 0.5.0. Both controls passed, in which the letters had wrong tags.

**The cause.** `Letters`, in crates/roster/src/gossip/letters.rs, has one recall, which lasts up to 120 s while any piece comes. Its source is drawn from all of a round's offers, and one key can make any number of those.

**The fix.** Four recalls run at once for keys that the node knows, and four for strangers. A known key, or a stranger's address, has one recall at most and one lot in the draw. A source that is silent for 1 s, or is the slowest after 3 s, gives way to a new offer, and the fastest never does. Each recall has its own budget of letters, so a source cannot use its token to crowd out another's answers.

We first meant to keep one recall of each kind. But a peer that has changed its key is a stranger too, and a colluder's key is known.

**What it costs, and what remains.** Strangers can cause 1,280 key agreements a second on the chores' thread, where they could cause 512. If the peers have also changed their keys, offers from hundreds of forged addresses thin their chance to about one in 64 a round, by arithmetic. Four hosts that send junk faster than a far peer can displace a fetch of over 3 s.

**The test** is `writers_that_stall_do_not_keep_a_node_from_peers_that_have_moved_or_changed_their_keys`. With the fix, the script's node was back after 5.0 s, in one run.
