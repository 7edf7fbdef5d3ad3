# 2.2 A node with a new disk opened on the founding roster

**Found by** the storage tester, a model.

**How it showed.** A founder's venue file stayed at roster 0 while the venue grew to seven. With an empty data directory it opened in 0.4 s, before any roster came. It then confirmed
orders with one witness of six, passed over confirmed orders, or took a gap on one peer's word. A sole founder confirmed alone for good.

**Cause.** Every quorum was drawn from the roster on the disk. Each pong already showed that the peer held another, but nothing waited for that.

**Fix.** The sweep at a start counts only peers with the same members, keys and seed, and begins again when those change. A node neither opens, attests nor polls for a gap
before it ends, and no timer ends it. A poll that was drawn from another roster is void.

That leaves founders that agree with each other because all have new disks. The later members still ping or greet them, under ids that the founding roster lacks. So a node with
signers and an empty log listens for 5 s, which is longer than the pause between greetings, and waits while it hears such ids. A peer that has finished its own sweep spares it that.

| Option | Verdict |
|---|---|
| Heed unknown ids at every start | Those datagrams cannot be authenticated, so one forged packet a minute would keep any node down. They are heeded only when no started peer agrees and the log is empty, or the node is alone. |
| Fetch the roster from the unknown members | It needs a transport outside the sessions, and the poll that guards against replaced signers would have nobody to ask. The operator gives the node a newer venue file instead. |
| Never let a signed venue start from empty disks | No venue could then be founded. |

**Cost.** The first start of a signed venue takes 5 s, and a stranger who forges datagrams can prolong that one start. A node whose members differ from its peers' takes no order until they agree.

**What cannot be fixed.** If every founder has lost its disk and none can hear a later member, their files and all that they receive are those of the venue's first start.
A program that is given the same must do the same, so a rule that refuses here founds no venue. Only a further input could tell them apart:

| Option | Verdict |
|---|---|
| A mark beside the key, outside the data directory | The packaged service can write nowhere else, and a lost host loses the mark too. |
| A flag for the first start | Programs that follow the released docs would no longer start, and a flag that is left in a unit file protects nobody. |
| A founding that lapses after some days | It rests on the clock, and a venue that was never amended could then not start from empty disks. |

None was built. `founders_with_new_disks_that_hear_no_later_member_take_no_order` in `crates/proto/tests/venue/stalemates.rs` shows it, and is expected to fail.

**Tests.** `crates/proto/tests/venue/old_rosters.rs`. `a_member_that_lacks_the_newest_roster_says_so_and_then_gets_the_joiners_orders` had waited for such a member to take orders,
which was this bug. It now asserts that the member refuses them.
