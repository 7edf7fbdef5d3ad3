# 186.3: Junk from anybody keeps a node from catching up by letters (open, no test in CI)

A model's code review named it, and another model showed it on unchanged daemons in [a check of the core's guards](../checking-the-cores-guards.md). It needs no key and no altered build. It breaks the promise that a node which was away while its peers changed needs no new venue file.

**How it showed.** A node was away while its four peers moved to new addresses. A plain socket sent it 2,000 datagrams of 128 bytes a second, which is 2 Mbit/s, each with a letter's first two bytes and then random ones. In three runs of three it still said `cut_off` after 90 s, and it was back 3 to 5 s after the junk ended. With another second byte it was back in under 5 s, in two runs of two. At 500 a second it was back in 4.7 s, in one run.

**Cause.** `Letters::open` (crates/roster/src/gossip/letters.rs) spends one of the round's 256 places before it checks the tag, and all senders share them. Once they are spent, no letter is read until the next round, not even the answers to the node's own questions. `Mailbox::post` has one such bound too.

**Elsewhere, by reading.** The same junk keeps a node from answering others' letters, and a post from hearing of an owner that has moved. Anybody with any key can also make offers, of which one is drawn in each round, and hold the one recall for 120 s by sending a piece every 2 s.

**Proposed fix.** Give letters with the recall's token a budget of their own, since a stranger cannot guess it. Keep the agreed secrets of the members' keys, so that a letter under one costs only a hash. Draw the strangers' letters that are opened by lot from the whole round, with a share for each address, and let several recalls run.

**Test.** `tests/open_bugs/member_finds/junk_letters_keep_a_node_out.py`.
