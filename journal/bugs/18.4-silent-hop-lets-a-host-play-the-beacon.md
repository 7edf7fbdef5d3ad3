# 18.4: One silent router on the way to its beacon lets a host hide a shorter route

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade was Wrong. **Fixed.** It is a way round the fix of 10.7, and shows at 66cc63e too.

## The promise

Lying about one's distance must not pay. The fix of 10.7 says that the first difference between the two ways comes before any forgery. docs/survey.md excepts a new way whose hops all answer as late as the old ones, but here no router answers.

## How it shows

The venue lists no sites, and a member's last router makes no ICMP. One router on the way to its beacon falls silent, and the member's route shortens so that its last router lies at that router's depth. Its host answers probes with `time exceeded`, from its own address and 110 ms late. It reads 55 ms early while the publisher says `fair`. It needs no flood, no forged address and no IP id. It showed in 2 runs of 2. In one of them the credit fell to nothing after about 50 s, and in a third run, which looked only after 130 s, it was gone too. So in this network the gain lasts about a minute, probably until a new survey. The control, with no such answers, is capped and `degraded`.

## The cause

The comparison of the two ways looked for a difference, and left the credit whole if it found none. Where both ways were silent it saw none, and the host's reply from the next depth passed for a spine beside the beacon.

## The fix

[A credit now needs evidence](../shown-ways.md). On real routers the member reads 5 ms late, where it read 55 ms early, and the sender says `degraded`. The control gives the same. That was one run of each.

## Tests

`a_hop_that_is_mute_on_both_ways_lets_no_host_play_the_next` in `track::tests::forgery`.
