# 55.7: A node with a wrong clock can open before it has the venue's time

A model found it, by writing the test that [the switch](../one-answer.md) had left out. Its grade is Wrong, and it is fixed.

**How it shows.** All four disks are lost, and one clock goes back an hour. In one run of three, that node's numbers then began an hour lower than before. Witnesses had raised them.

**Fix.** A node that starts with no tape tells its core nothing until most clerks have given it the time, or 5 s have passed since it met its peers.

**Test.** `numbers_rise_though_every_disk_is_lost_and_a_clock_has_gone_back` in `tests/lab/tape.rs`.
