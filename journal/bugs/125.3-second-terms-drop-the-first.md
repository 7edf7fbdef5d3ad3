# 125.3: A second `terms` drops the first one's expiry

It was [a lead](116-leads.md). A client that sent its expiry and `follows` in two messages published with no expiry. A valid message also undid the refusal that an invalid one had earned.

**Fix.** All the terms before an order apply: the earliest deadline and expiry, and each flag that any of them sets. Two different `writer` fields are invalid, and the order is refused as `expired`.

To call any second message invalid would be as safe. But the manual said that each applies to the next order, and a program that relied on that now gets what it asked for.

**Test.** `later_terms_free_no_order_from_earlier_ones` in `crates/api/tests/server/websocket.rs`.
