# 55.6: A new disk gets the newest of the blocks that it leapt over last

[The tape's long record](../tape-record.md), by a model, found it at 12f818e7. Its grade is Stall, and it is fixed.

**How it shows.** Three times, a joiner had no proof of a block for over 60 s. A reader that moved there would have waited as long.

**Cause.** It fetched oldest first, often from its farthest peer, at one window for each round trip. At 80 ms that is about 260 blocks a second, by our reckoning.

**Fix.** It asks the nearest peer, and fetches the newest segment first. Fetching all of them newest first was simpler, but a reader that resumes from an old block would then get nothing until the very end.

**Test.** `a_member_far_behind_goes_on_from_the_end_and_fetches_the_rest_across_a_restart` in `crates/replica/tests/replicas`.
