# 83.17: Colluders can delay blocks (open)

A model that read [an earlier account](../tape-at-members.md) found that it had no number.

**How it shows.** A false clerk can prolong a backlog while it leads, and colluders can take every place at a clerk's feed, which delays blocks by about 200 ms.

**Cause.** A leader is allowed more time while there is a backlog, and a clerk's feed has 256 places.

**Fix.** A full feed now gives its places by a lot that only its node knows, and no longer to those who came first. `colluders_who_come_first_get_only_their_share_of_a_clerks_places` in `crates/replica` fails without it.

## State

The feed is fixed. No fix is possible for the leader. A false one sends the same proposals at the same times as an honest one that is short of cores. [A stricter rule was tried](../starved-tape.md), which deposed honest leaders too, and left their tape 12 s behind. A leader must still work off a quarter of the time that passes, and serves 100 views. `a_leader_is_deposed_if_it_works_a_backlog_off_as_slowly_as_a_starved_one` in `crates/tape` is expected to fail.

[The allowance for slow clerks](../slow-clerks.md) has widened this. While colluders cause late rows and fetching, a leader's proposals may be later by four times `max_delay`, which is 0.7 s by default. They may also be as much later as an honest clerk has lately been held up, to at most 5 s.
