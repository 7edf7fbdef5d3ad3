# 76.3: Any new roster lifts a member's cap

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

A member's last link had shortened, and only its node's answers capped its credit. It read 20 ms early for up to 2 s after every roster, and for 1 s after a start.

`regroup` cleared that cap for every peer. And an answer was kept only if it came after the gateway's first miss and the first credit.

A node's last answer is now always kept, until the member moves. The tests are `a_new_roster_lifts_no_cap_by_a_node` and `a_node_that_has_answered_before_its_site_is_timed_caps_the_first_credit`.
The cost falls on a member behind a silent gateway whose route grows. It is late until its node next answers, which takes 2 s in a small venue and 20 s among 200 (calculated).
