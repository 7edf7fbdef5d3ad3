# 180.1: One offer from one member stops the tape for a minute

A tester, a model, found it at 8faa7a69 while it looked for the cause of [160.3](160.3-the-tape-stops-when-many-are-barred.md).

**How it showed.** A member offered the clerks an opening and a batch that builds on it, and its ordinary next batch won the opening's place. Among six real daemons the tape stopped for 14 s and then for over 50 s, and 5,017 of about 5,900 orders were refused. Four simulated clerks fell 44.5 s behind. In a second form, the member offered two thirds of the clerks a batch that was dated 4.9 s ahead, and a child that was dated now. The simulated tape fell 3 to 5 s behind.

**Cause.** A desk named a batch whose ancestors it would not give. It keeps an opening that has lost for only 2 s, and went on naming that one's child. It shows no batch before its instant, and named the child of such a batch at once. The row counted, and every leader waited for a batch that nobody gave.

**Fix.** A desk names a row only while it can give the row's whole path. The descendants of an opening that has lost become orphans, and each batch carries the first slot in which all its ancestors may be shown.

**What failed.** The trial fix compared the slots in which the ancestors may be *reported*, with two slots of slack. But a parent that has lost its notice is reported only for the next auction, so its timely child lost its place in a venue with auctions. The slack also still let a desk name what it would not yet give. A batch now has its own slot from which it may be shown, and there is no slack.

**Tests.** `crates/tape/tests/rules/paths.rs` holds a desk to the rule under random offers, openings, dates and heads. `testbed/clerks/tests/clerks/cheats.rs` has both forms with the real engine, and the attack `lost-opening` plays the first in the simulator and the lab.
