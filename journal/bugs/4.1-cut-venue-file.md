# 4.1 A cut venue file passed as whole

**Found by** the tester of the operator's tools, a model.

**How it showed.** Members were appended below the line `# end of venue file`, and a later copy broke off after that line. A running node went from four
members to one, and confirmed an order on its own disk alone. Separately, `validate` and `doctor` passed a cut file that the node refused.

**Cause.** A node had two guards, and the first turned the second off: a file that had the last line anywhere was excused from the rule that a member leaves
only through `retired_ids`. That rule also lived in the daemon, where no command could see it.

**Fix.** The rule holds for every file. It moved into `read_venue_at_start` in the config crate, through which the node, the post and every command now
read the roster in force. A node whose disk takes nothing keeps the ids in memory.

| Option | Verdict |
|---|---|
| Refuse a file with tables below its last line | Release 0.2.0 allowed such files, so a node that holds one would not start after the upgrade. |
| Refuse a venue of one member at a first start | The manual's own example is such a file, and so is a trial venue of release 0.1.0. |
| **Judge every file by what the node remembers** | It needs no comment, and changes no format. |

**Cost.** A member can no longer be dropped by deleting its table alone.

**What is left.** A node with an empty data directory remembers nothing. If its file has no first comment, or has members below its last one, the first part of
that file is byte for byte a valid file of an earlier release, so no reader can refuse the one and open the other. Files that the commands wrote are not
affected, and neither are venues with signers. `crates/config/tests/in_force.rs` has the test of this open part.

**Tests.** `no_first_part_of_a_file_shrinks_the_venue_wherever_its_comments_stand` in `crates/config/tests/in_force.rs`, and
`a_running_node_refuses_a_file_that_drops_a_member_even_if_its_disk_takes_nothing` in the node.
