# 83.24: Colluders gain among 4,000 listed members

A model that read [an earlier account](../../docs/figures.md) found that it had no number. It was not run again.

**How it shows.** In simulated listed venues of 4,000, colluders gain milliseconds, and the worst-off honest member is 9 to 16 ms later than with no attack.

**Cause.** A model traced seed 7412 at 971e8a31. The colluder that gained 4.3 ms was late in both runs, by 14.3 and 9.8 ms, and the measure counts being less late as a gain.
The harm of 9.4 ms fell on a city in which most members collude and relay nothing, which costs one round trip to the publisher (5.10). Seed 7411 was not traced. Such a run is too large for CI.

## State
Closed, since neither part that was traced is a fault of its own. The gain is no early read, and docs/figures.md now says so beside the figure. The harm is [5.10](../../docs/known-issues.md#an-honest-member-can-read-late), which `colluders_who_are_nine_tenths_of_a_city_make_nobody_late` holds.
Seed 7411 is still not traced. In [a new run of 4,000](59.3-a-few-orders-leak-at-full-size.md#state), nobody read over 218 us early.
