# 76.9: A route that was withdrawn during the survey leaves a member late (open, no test in CI)

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers.

A member's /24 was withdrawn for the first minute of an open venue, while its provider's /16 dropped the probes. The member stayed 41 ms late for the six minutes that were watched. The publisher did not say `fair`.

## What is mended
Voters waited twice as long after every survey that fell short, and gave up after the sixth until their hourly review. A new session with the member now begins those retries afresh, up to six times an hour.
`a_member_whose_route_was_withdrawn_during_the_survey_is_credited_soon_after_it_returns` failed without that, and now holds after outages of 60 to 900 s.

## What failed
The tester's case still showed the bug. I guessed that retries reused the outage's silences, which surveys share for 90 s. Having every retry ask again did not mend it, and left members late in three rehearsed venues. So those replies are dropped only when the member returns.

A capture then showed that the retry does run, 11 s after the return, and that a fresh `evencast probe` fails in the same way. Addresses of the /16 outside the member's /24 vanish at the provider's router, and no hop from there on is believed.
So the fault is in how a survey reads that silence. I did not find out why the case passes when the route is withdrawn only after the survey.
