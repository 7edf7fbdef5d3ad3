# 200.3: A held opening delays its member's first orders

The fix of [186.6](186.6-openings-make-subscribers-reconnect.md) caused it, and it was in no release. A second reader, a model, found it by reading, and the node's benchmark met it.

**How it showed.** A node told its subscribers of an opening only once that was on its own copy of the tape, and the member's later orders waited behind it. A publisher takes orders at most 150 ms after its own copy has the opening. So at a node whose copy was further behind, by up to 3 s, the first orders after an honest start came late, and as `replayed`. A colluder read them on time.

In `bench node`, thousands of members open just before their first orders. At an even 120,000 orders/s the hand-over was then 2.1 s at p90, where it was under 1 ms at p99 without the wait. The benchmark was made to wait for its openings, which hid the bug. It no longer does.

**Cause.** The wait asked for proof that the opening is final, and the only proof is the node's own tape.

**The fix.** An honest publisher builds on its opening only once that is final, so its next batch is its word for that. The node keeps the opening in memory, and shows it just before that batch, which is then live. A member is believed until an opening that was shown on its word is given up. From then on its openings wait for the tape at that node, until the node restarts. At most three of a member's openings are believed ahead of the tape, since it could stack any number and give them up one at a time.

| Option | Verdict |
|---|---|
| Doubt a member that has had any opening abandoned | An honest member that crashes during its start would have this bug for good |
| Share one allowance of false openings among all members | One colluder would spend it, and bring this bug back for everyone |
| Show the orders, and keep back only `restart` | The libraries subscribe anew after any abandonment that leaves an epoch, and the numbers would jump unannounced |
| Abandon only back to the opening's first number | The libraries then stay, but the member can let a lower opening win |
| Believe each member until it has lied | Chosen. Each false member costs one subscription ([209.1](209.1-a-false-members-first-opening-costs-a-subscription.md)) |

**Elsewhere.** A publisher that stopped waiting while records were handed over ahead of the log caught up from a log that lacked them, so by reading those orders became a `gap`. It now catches up in the next turn. And each hand-over looked several times at every publisher that was held, of which there can be thousands. It now does so once after each block.

**What it costs.** A batch takes one more look into a table that is mostly empty.

**Tests.** `a_members_first_order_is_live_however_late_the_tape_has_its_opening` in crates/api/tests/server/openings.rs. The tests after it hold a false member to its bounds. The script of 186.6 still had one subscription and no honest order of 3,000 replayed, on real daemons. With an order behind each false opening it had two subscriptions and 4 replayed, and 67 and 248 when every member was always believed. Each is one run.
