# 210.11: A refused renewal makes a writer repeat its accepted orders

A model saw it in the shared case of [184.8](184.8-javascript-writer-spends-its-rate-on-repeats.md) on a very busy machine, where the command put 209 repeats on the tape. The tester of that bug had seen about 100 from Python. No outcome was wrong, but repeats spend the writer's rate.

**Cause.** All renewals have one id. Since [81.13](81.13-writer-skips-a-turn-after-a-refused-renewal.md), Rust and Python went back to their first unsettled turn whenever one was refused. JavaScript kept a list of the renewals' turns, and took their answers in order. By reading, it would skip a turn if a later renewal were refused as out of turn before the earlier one's refusal came. That was shown only with a scripted node.

**Fix.** All three keep the earliest turn of the unanswered renewals, and their count. A refusal goes back to that turn, which is never too late, and is exact when only one was on its way.

**Test.** `a_refused_renewal_makes_it_repeat_no_order_and_skip_no_renewal`, in each library.
