# 157.1: A large review can crowd a router, or contradict true facts beside slow ones (open, no test in CI)

`brief_and_full_reviews_compared`, in `testbed/world/tests/admission.rs`, prints both. On seed 5 of `routed`, one router gets 142 probes in a second, where the budget is 100, and one got 105 in the run of `tests/large_review.rs`. We have not looked for the cause. A router that lies at several depths would be in several of the lanes in `crates/review/src/desk.rs`.

That venue, and the one of seed 10, also have four and three [contradictions](../admitting-thousands.md#the-review) among 1,800 sites.
