# 186.5: One member's false history takes most of a node's core thread

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). Bug 2.17 admits a third of that thread for four colluders.

**How it showed.** A member that is no clerk signed batches of one empty order, dated an hour ago. It sent a node the last of them, so that the node asked for the rest, and then sent 30,000 a second as repairs. That node had a core to itself, and its core thread took 56 to 60% of it for the 15 s of each run, in four runs of four. It took 246,000 to 450,000 batches in the three runs that counted them. The honest nodes then fetched them from each other, and a clerk had 149,000 to 198,000. The median confirmation of honest orders rose from 0.07 s to between 0.3 and 0.8 s, but the clerks shared two cores. Sent as timed copies, the same batches stopped at about 1,000, and the thread took 11%.

**Cause.** `Allowance::charge` (crates/proto/src/admission/pace.rs) lets history come 32 times as fast, and the publisher's own date says what is history. The pace that holds history to the rate in the long run counts only orders and bytes, and not the signature of each batch. So the limit of 1,000 batches a second becomes 32,000, for as long as the member likes. Rations do not apply, since they go only to publishers of timed batches. Fetched pieces also wait in a backlog for nothing. By arithmetic, two such members fill the thread, and their batches all go on the tape.

**Fix.** History that neither the tape nor most peers vouch for comes at a replay's speed only out of a bucket of signatures, which gains 1,000 a second. It holds 120,000 for 10 s after a node's return, and otherwise 4,000. Beyond that, history counts against the limit of timed batches, so a publisher gets about 2,000 a second in the long run, and not 32,000. Fetched pieces that are over their publisher's rate pay for their place in a backlog. Rations still do not count history. [The options](../charging-for-spares-receipts-and-history.md) has what was turned down.

**Test.** `backdated_batches_keep_near_the_limit_on_batches` in crates/proto/tests/venue/charges.rs. Without the fix, the node took all of its 15,000 batches in half a second.
