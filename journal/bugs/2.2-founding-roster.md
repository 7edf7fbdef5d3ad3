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

**What cannot be fixed.** Take two runs of two founders.

1. It is the venue's first start. Each has its key, its config, the founding venue file and an empty data directory, and nobody else exists.
2. The venue has grown. Both founders have lost their hosts, and have been set up again from copies of those same files. A cut keeps every later member's datagrams from them.

Each founder reads the same bytes in both runs, and receives datagrams only from the other. So by induction on their steps, they do the same in both, for any wait that is not endless. In the first run they must come to confirm orders, or no venue could be founded by the released docs.
So they do in the second. The runs differ only in the date, and no promise may rest on that. Any fix therefore needs an input that the operator gives for one start and not for the other:

| Option | Verdict |
|---|---|
| A mark beside the key, outside the data directory | The packaged service can write nowhere else, and a lost host loses the mark too. |
| A flag for the first start | Programs that follow the released docs would no longer start, and a flag that is left in a unit file protects nobody. |
| A founding that lapses after some days | It rests on the clock, and a venue that was never amended could then not start from empty disks. |

None was built. An endless wait was tried, in which a signed node with an empty log starts only once a started peer agrees with it. No signed venue could then be founded: 15 of the 33 tests that were run failed, and this bug's own could not be set up.

`founders_with_new_disks_that_hear_no_later_member_take_no_order` in `crates/proto/tests/venue/stalemates.rs` shows it, and is expected to fail.

**Tests.** `crates/proto/tests/venue/old_rosters.rs`. `a_member_that_lacks_the_newest_roster_says_so_and_then_gets_the_joiners_orders` had waited for such a member to take orders,
which was this bug. It now asserts that the member refuses them.

## No fix is left to try

The first block now needs every founding clerk, so one founder with its disk prevents it. With none, the two runs above are still the same bytes. `founders_that_all_have_new_disks_wait_while_later_members_call_them` in `crates/proto/tests/venue/old_rosters.rs` bounds it.

## A second reading

Another model read this as a sceptic. The two runs are alike only if the founders come back with the founding file. But the usual fault loses `data_dir` and spares the rest, and a founder's file was old only because the node never wrote to it. The packaged service did, but only at a start.

[The venue file now follows the chain](../vouching-for-a-roster.md#the-venue-file-follows-the-chain). A founder that loses its data directory therefore starts on the newest roster, and waits for the later members. `a_founder_that_loses_its_disk_knows_of_the_members_that_it_heard_of_from_a_peer` in tests/operate/rosters.rs failed before that.

The table above misses one option. `join` could leave a mark in `data_dir` as it makes the key, and only a founder with that mark would sign block 0. A lost host would then fail safe. But founders whose configs were written by hand or by `evencast config` have no mark, and must start. So must those that copy their key to the host that will run it. It is the flag for the first start in another form, and was not built.

## What was argued before the permit

It is fixed for founders that lose their data directories. For founders that are all restored from files as old as the founding, and hear nobody, no fix is possible, by the two runs above.

## State

It is fixed by [a permit](../founding-permit.md). The argument above holds only while the operator gives no input.
