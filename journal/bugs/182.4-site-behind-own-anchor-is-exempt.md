# 182.4: A publisher ignores a finding about a site behind its own anchor

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** A member was listed 15 ms behind the publisher's own anchor, moved to 5 ms from the publisher, and held a queue. Every other sender followed the watchers. This one sent it every order 10 ms early, under `fair`, for good.

**Cause.** `is_exempt` skipped findings and first sights for such a place, and for one in line with the sender, as if its credit were always small. It is the difference of two listed lengths, however long.

**Fix.** The exemption is gone. A finding can take all of such a credit but the sender's access link and the site's last link, and a site with over 0.5 ms at stake waits for a first sight. The cost is that an honest site nearby loses the length between its anchor and its last link while its lease has lapsed.

As first built, such a sender also took off the silent routers before the anchor, which its route never passes. `mute_routers_do_not_pay` then showed a harm of 352 us, where 250 are allowed.

**Tests.** `a_sender_heeds_a_finding_about_a_site_behind_its_own_anchor` and `a_watcher_sees_a_site_leave_the_anchor_that_they_share`.
