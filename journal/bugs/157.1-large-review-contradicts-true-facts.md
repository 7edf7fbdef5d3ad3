# 157.1: A large review can contradict true facts beside slow routers (open, no test in CI)

`brief_and_full_reviews_compared`, in `testbed/world/tests/admission.rs`, prints them. The venues of seeds 5 and 10 of `routed` have four and two [contradictions](../admitting-thousands.md#the-review) among 1,800 sites. The signers then leave those requests for a proposal of their own.
