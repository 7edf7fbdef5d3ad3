# 193.3: A stranger with any key keeps a node from catching up by letters (open, no test in CI)

It is what remains of [186.3](186.3-junk-letters-keep-a-node-out.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

A node was away while its four peers moved. A socket with a fresh key offered it a roster 20 times a second, and answered each question with one more piece of junk, which is about 35 kbit/s in all. It needs only the node's public key and the founding's digest, which every venue file has. The node still said `cut_off` after 60 s, and was back 7 to 11 s after the letters ended.

It showed in 3 of 3 runs, and in one run of release 0.5.0. Both controls passed, in which the letters had wrong tags.

**The cause.** `Letters`, in crates/roster/src/gossip/letters.rs, has one recall, which lasts up to 120 s while any piece comes. Its source is drawn from all of a round's offers, and one key can make any number of those.

**A fix** could keep a recall for keys that the node knows, beside one for strangers that gives way when it is slow. [The script](../../tests/open_bugs/breaker2_finds/a-stranger-occupies-the-letters.py) shows it.
