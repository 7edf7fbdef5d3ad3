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
| Refuse every file with no last comment at a first start | Files of release 0.1.0 have none, and nor have those that scripts write. |
| **Judge every file by what the node remembers** | It needs no comment, and changes no format. |

That left a node with an empty data directory, which remembers nothing. If the cut file still lists a peer, the node [waits for peers that hold the same
members](2.2-founding-roster.md). If it lists the node alone, two more guards apply. The node refuses such a file unless it has the last comment. And it listens for 5 s
before it takes an order, and waits for as long as members that it does not know call it. The second guard also covers a file that looks whole: one with members below its last
comment, or the founder's copy from the day when it was alone.

**Cost.** A member can no longer be dropped by deleting its table alone. A venue of one member takes 5 s to start while its log is empty, and its file needs the last comment
if it is written by hand. A stranger who forges datagrams can prolong that start.

**What cannot be fixed.** If the file looks whole, the disk is empty and no other member reaches the node for 5 s, then its files and all that it receives are those of a new venue of one.

**Tests.** In `crates/config/tests/in_force.rs`, `no_first_part_of_a_file_shrinks_the_venue_wherever_its_comments_stand` and
`a_new_disk_refuses_a_file_of_one_member_that_does_not_show_that_it_is_whole`. In the node, `a_running_node_refuses_a_file_that_drops_a_member_even_if_its_disk_takes_nothing`.
In `crates/proto/tests/venue/old_rosters.rs`, `a_new_disk_whose_file_lists_it_alone_waits_while_the_other_members_call_it`, and the test of the open part after it.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), a node refuses any file that differs from the venue it has run, and `members` and its rules are gone. `a_venue_that_has_run_takes_no_change_that_nobody_signed_however_its_file_is_laid_out` in `crates/config/tests/in_force.rs` shows it. What could not be fixed for an empty disk still cannot.

## No fix is left to try

A certificate means nothing without a roster, and this node's roster makes it the only clerk. So the tape cannot tell it from a new venue of one either. `a_new_disk_whose_file_lists_it_alone_waits_while_the_other_members_call_it` and `a_sole_founder_starts_and_stops_taking_orders_once_it_hears_of_later_members`, in `crates/proto/tests/venue/old_rosters.rs`, bound it.

## What was argued before the permit

Another model read this as a sceptic, and found two parts.

- A sole founder whose file dated from the day when it was alone is fixed, unless that file is put back by hand. [The node now keeps its file up to date](2.2-founding-roster.md#a-second-reading).
- For a file that was cut after a misplaced last line, or restored from such a day, no fix is possible. The key, the config, the file, the empty disk and the silence are each those of a new venue of one, which must confirm orders.

## State

It is fixed by [a permit](../founding-permit.md). The argument above holds only while the operator gives no input.
