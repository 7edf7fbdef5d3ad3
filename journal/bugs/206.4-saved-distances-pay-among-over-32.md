# 206.4: Saved distances pay in an open venue of over 32 (open)

It is what remains of [182.8](182.8-saved-route-is-believed.md), and breaks NeverEarly. A model showed it on the tracker's test bench.

**How it shows.** An unlisted member's route shortens from 60 ms to 5 while the publisher is down, and the member holds a queue that keeps its gateway as late. Among 40 members, the publisher credits the saved 60 ms until it next traces that route.

**The attempt.** I had a start from saved distances wait for a trace of every route, in venues of up to 256. These are simulated times until one restarted node said `fair`, on `clean`.

| Members | As it is | With the wait |
|---|---|---|
| 40 | 1.2 s | 6.2 s |
| 100 | 1.2 s | 12.5 s |
| 200 | 1.4 s | 24.2 s |

`a_restart_is_quick_with_its_disk_and_safe_with_a_damaged_one` allows 5 s among 100, and failed. The wait grows in step with the venue, so it would be minutes among thousands (calculated). The same lie pays just as long at a publisher that never stopped ([10.7](10.7-late-error-lifts-the-cap.md)), so it was not kept. Whether the traces could go faster was not looked into.

**Test.** `nor_does_it_in_a_venue_of_forty` is expected to fail.
