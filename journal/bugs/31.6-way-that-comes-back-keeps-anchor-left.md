# 31.6: A site whose way comes back to its anchor is still told `anchor_left`

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Promise.

## The promise

docs/distance.md says that a way that comes back gets its anchors back, and that `anchor_left` means that the way no longer passes its anchor.

## How it shows

Every router answers. A listed subnet takes a spare way for 25 s, which does not pass its anchor, and then its usual way again. 90 s later the member reads on time, but `peers` calls it `LATE`, and tells the operator to ask its provider for new facts.
Its sender goes on timing the hop before the gateway. It showed in 2 runs of 2, and not in the control. A site whose hop makes no ICMP got its anchor back.

## The cause, before the fix

Only `review_fall` in crates/distance/src/listed/kept.rs clears `has_left_anchors`, and only while `kept.fallen` is set. `leave_anchors` in trace.rs sets that only if the gateway has missed a probe.
By the code, `tell_findings` passes the old finding on to any peer that restarts.

## The fix

A site is said to have left its anchors, to the operator and to a peer that restarts, only while its way falls short of the first. No credit changes, and the site stays timed at its hop. The manual now says so.

Giving the anchors back was not built. A hop that is as far as the anchor does not show that the way passes it, and a sender would undo what the site's auditors have found.
The test is `a_way_that_has_come_back_to_its_anchor_is_no_longer_said_to_have_left_it`.
