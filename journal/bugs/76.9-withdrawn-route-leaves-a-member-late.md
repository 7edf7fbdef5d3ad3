# 76.9: A route that was withdrawn during the survey leaves a member late

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

A member's /24 was withdrawn for the first minute of an open venue. The member stayed 41 ms late for the six minutes that were watched.

There were two causes. Surveys share the replies of the last 90 s, and a silence that has a witness counts as one. So a retry took the outage's silences for its own, and found no blind address again. I first mended only the other cause, and the real routers still showed the bug.

The panel had agreed on a beacon short of the outage. Replacing it takes new votes from most voters. Each waited twice as long after every survey that fell short, and gave up after the sixth until its hourly review. Nothing told it that the outage was over.

Having every retry ask everything again used up routers' errors, and three rehearsed venues then left members late. A new session with the member now drops those replies, and begins those retries afresh, up to six times an hour. The test is `a_member_whose_route_was_withdrawn_during_the_survey_is_credited_soon_after_it_returns`, which allows a minute after outages of 60 to 900 s.
