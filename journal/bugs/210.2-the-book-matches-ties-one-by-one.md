# 210.2: The example book matches ties one by one

A model found it by reading, in an audit of 8faa7a69.

**How it showed.** The manual tells an engine to clear orders of equal time together, since colluders can influence the lot that sorts them. The book gave everything to whichever came first. With auctions every order ties.

**Fix.** A whole tie enters the book under one place, and then the best levels trade. Orders of one price and place share in proportion to their sizes. The shares are rounded along their running sum, so splitting an order gains under one unit. With no ties the trades are as before, and a snapshot has the same fields.

One price for each tie, as in a call auction, was the other option. It would have changed what a lone order pays when it sweeps the book, and it needs the same sharing at the margin.

Reading the manual against the book showed one more fault. A member that joined another firm could no longer cancel its resting orders, which now follow it.

The audit also said that a late retry trades twice, since the book had stopped remembering ids. The tape could then have a retry twice ([83.10](83.10-reused-id-is-confirmed.md)), and no longer can. The manual does not tell an engine to compare ids, and one that did would drop a new order under an old id. So the book still does not.

**Tests.** `test_the_lot_that_orders_a_tie_changes_no_trade` tries all 24 lots of one tie. `test_a_member_that_joins_a_firm_can_still_cancel` has the other fault. `test_javascript.py` holds book.js to the same trades on a real tape.
