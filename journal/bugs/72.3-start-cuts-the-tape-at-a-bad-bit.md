# 72.3: A start deleted every block after a bad bit

Three testers and a reviewer of the design, all models, found it. Its grade is Loss, and it is fixed.

**How it showed.** Each of four nodes had one bad bit in its newest file, each in another block. After a clean restart, 900 of 1,500 confirmed orders were on no node's tape, and the venue stayed stopped. A venue of one lost 1,360. An archive cut its file from 6.3 MB to 0.13 MB, and lost 1,900 orders that no node still had.

**Cause.** `Archive::open` took the first bad record of the last segment for a torn write, and cut the file there before any peer was asked. If the base was damaged, it deleted the file. In older files, a bad header hid all the records after it.

**Fix.** [The tape keeps every sound record](../holding-the-tape.md), and fetches only the damaged ones. With no other copy, only those are lost, and the log and `status` name them.

**Tests.** `bad_bits_in_every_nodes_newest_file_cost_no_block_that_has_a_sound_copy`, `with_no_other_copy_only_the_damaged_blocks_are_lost_and_they_are_named` and `every_node_ends_with_every_block_whatever_befalls_the_other_disks` in `crates/replica/tests/replicas/disks.rs`, and `a_restart_after_one_bad_bit_keeps_every_sound_block` in `vaults.rs` beside it.
