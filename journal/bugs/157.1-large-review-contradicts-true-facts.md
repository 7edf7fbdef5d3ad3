# 157.1: A large review can contradict true facts beside slow routers (open)

`brief_and_full_reviews_compared`, in `testbed/world/tests/admission.rs`, prints them. The venues of seeds 5 and 10 of `routed` have four and two [contradictions](../admitting-thousands.md#the-review) among 1,800 sites. The signers then leave those requests for a proposal of their own.

`a_large_review_contradicts_no_true_fact` plays seed 5, and is expected to fail.
