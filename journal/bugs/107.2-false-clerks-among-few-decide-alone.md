# 107.2: Where few clerks are left, the false ones decide alone

I, a model, found it as the second reader of [the rule for seats that are gone](../seats-that-are-gone.md). Release 0.4.0 has the same count. It was shown on the tape's rules, with no engine.

**How it showed.** Two clerks of four are left, or three or four of seven. The false ones alone could put any roster's number in a block, hand over to any committee, or bar any member. Honest clerks vote for such a block, since it follows from the reports. A number that no roster has would stop every node for good.

By reading, it could also fork the tape. A short certificate is conclusive if its block names the roster that left only its signers, because an honest one of them must have reported that roster. That was not so.

**Cause.** Half of a short bundle's reports were enough, though they may be under a third of the seats.

**Fix.** A roster, a handover, a closing and an inherited head now always need a third of the seats. So many are always left. A row and the hold still need half of a short bundle. With one honest clerk beside one false one, needing both would let the false one censor orders.

**Cost.** By reading, so few clerks can disagree on a block while they run both releases, until they report afresh or are upgraded.

**Test.** `false_clerks_name_no_roster_or_successor_and_bar_nobody_however_few_are_left` in `crates/tape`.

## State

It is fixed.
