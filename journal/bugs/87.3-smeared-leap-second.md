# 87.3: Posts whose time servers treat a leap second differently

A reviewer, a model, read it from chrony's manual: a source that smears a leap second looks exact, so posts at two providers could differ by half a second.

## What happens
They cannot come to differ by that much and still serve.

| The clocks part | The owner | Test |
|---|---|---|
| While it runs | Follows the smear in the two one-way delays, has whoever is ahead wait, and stands a post down at 100 ms | `a_smeared_leap_second_is_followed_for_as_long_as_it_lasts`, `sources_that_smear_a_leap_second_do_not_talk_it_away`, `a_post_whose_clock_creeps_ahead_waits_for_the_rest` |
| Before it starts, by more than the delay between them | Sees datagrams arrive before they left, and does not use that post | `a_post_whose_clock_is_impossible_never_serves` |
| Before it starts, by less | Takes that much for a lopsided route, and follows the rest | `an_offset_that_a_posts_source_does_not_report_makes_nobody_early`, which is expected to fail |

A smear gains 42 ms an hour, so the last row needs a start within its first or last few hours. The manual now tells owners to use one kind of source.

## State
The first two rows do not show the bug. The last is 5.9, and no fix is possible: a clock that is ahead by x gives the very stamps of a route that is x longer one way and x shorter the other.
