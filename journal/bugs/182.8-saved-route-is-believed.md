# 182.8: A start from saved distances sends copies early

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** In an unlisted venue of eight, a member's subnet moved beside the publisher while that was down, and the member held a queue. It read 50 ms early for 2 to 4 s after the start, under `fair`.

**Cause.** `awaits_check` waited for a trace only if the route was untraced, and a saved route counts as traced. The gateway's late answer then passed for a check.

**Fix.** In a venue of up to 32, a start waits for a trace of every route, saved or not. A larger venue still goes by its gateways, which is [10.7](10.7-late-error-lifts-the-cap.md). The tester also saw early copies where the blind address stayed behind as the subnet moved, and this fix does not address that.

**Test.** `a_gateway_that_answers_as_late_as_before_bears_out_no_saved_way`.
