# 194.1: One member displaces orders that a third of the clerks had on time

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-clerks-fixes.md). 8faa7a69 has it too. It breaks the promise that an order keeps its place if "a third of the clerks had it on time, and are heard by the others".

**How it showed.** An honest node's orders reached two clerks of four. Around every second order, a member that is no clerk gave one of those two 80 batches a slot, within its rate and 45 ms before their instants. Around the others it gave the same batches to both.

| Build and fault | Displaced, with batches to one clerk | With batches to both |
|---|---:|---:|
| After the fix of 180.6, twice | 20 and 19 of 20 | 3 and 1 of 20 |
| 8faa7a69 | 20 of 20 | 0 of 20 |
| After that fix, with two clerks cut off for 2 s and no fault at the publisher | 16 of 20 | 0 of 20 |

A control that always gave them to both clerks displaced 2 of 40.

**Cause.** `drop_outliers` dropped the honest witness's report, since it had too many rows that few others name. The fix of [180.6](180.6-an-outages-orders-lose-their-witnesses.md) allowed 16 such rows for each that needs the report, beyond the slack of 32. So 49 batches in a slot outbid one honest order. By reading, an order was safe from this only if about two thirds of the clerks had it.

**Fix.** The bidding is gone, and so is the rule on a report's size. A leader keeps each report without which a row would not be on time, however little is at stake. [stuffed-reports](../stuffed-reports.md) says why a limit of 4,096 rows remains, which is [199.1](199.1-many-members-stuff-a-witness.md).

**A second cause.** With that fix the script's outage still displaced half of the orders. A leader that left out a stuffed report for an early slot made its block for the next slot of which the others spoke, and that clerk's report on it could then not be used. An empty report that was left out as a brake did the same. The leader now keeps such a report if a row needs the next one. I first blamed the rule that a leader waits in vain only once, and gave it a budget of time instead, which changed nothing.

These are the script's displaced orders, of 20 with batches to one clerk and 20 with batches to both. The builds with a fix were debug builds.

| Build | No outage | Two clerks cut off |
|---|---|---|
| 7a1e0716 | 20 and 0 | 20 and 0 |
| The first fix | 0 and 0, and 1 and 0 | 10 and 1, 9 and 0, and 10 and 0 |
| Both | 0 and 0 | 0 and 0, and 1 and 1 |
| A control that always gives them to both | 0 and 0 | 0 and 0 |

**What it costs.** A false clerk with a colluding member can have 4,096 made-up rows in each block's bundle. They could have more before, with ten members.

**Tests.** `members_cannot_displace_an_order_by_stuffing_its_witnesses_reports` fails without the fix at 49 batches. `false_witnesses_cannot_make_a_bundle_larger_than_a_link_carries_in_a_slot` guards the limit. `a_witness_keeps_its_word_when_its_report_on_an_earlier_slot_could_be_spared` shows the second cause.
