# 95.7: an owner does not turn to its lenders unless one is spare

**Found by** a tester, a model, by reading, as [a lead](92-leads.md).

**How it showed.** With one lender of four down, an owner whose post died left that post's peers late, though three lenders could serve them.

**Cause.** It weighed its lenders as if the best might withhold, and gave no answer when that left too few.

**Fix.** With none spare, it goes by the worst of those that it needs.

**Test.** `an_owner_that_loses_a_post_borrows_though_no_lender_is_spare`.

## State
It is fixed.
