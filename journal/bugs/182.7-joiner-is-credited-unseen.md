# 182.7: A joiner is credited before anybody has seen its route

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** An empty subnet behind a known anchor was routed near the publisher. A member joined there, held a queue and flooded two routers, and read 50 ms early for 4 to 9 s.

**Cause.** A watcher with no word about a site counts as having seen it, and no page could name the joiner yet.

**Fix.** When a roster brings a site into a lot, every watcher is taken to say `Unseen` of it until its next page. A note of pages now ends with the number of its author's roster, and a page from an older roster says `Unseen` of the site too. Release 0.5.0 reads past that number, so the wire is the same. Its own pages have none, and count as current.

A sender that takes up the roster only after the watchers have told of their sight waits for them to repeat it, which can take minutes among thousands.

**Test.** `a_joiner_behind_a_known_anchor_waits_for_watchers_that_know_of_it`.
