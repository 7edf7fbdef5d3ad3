# 18.4: One silent router on the way to its beacon lets a host hide a shorter route

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a way round the fix of 10.7, and shows at 66cc63e too.

## The promise

Lying about one's distance must not pay. The fix of 10.7 says that the first difference between the two ways comes before any forgery. docs/survey.md excepts a new way whose hops all answer as late as the old ones, but here no router answers.

## How it shows

The venue lists no sites, and a member's last router makes no ICMP. One router on the way to its beacon falls silent, and the member's route shortens so that its last router lies at that router's depth. Its host answers probes with `time exceeded`, from its own address and 110 ms late. It reads 55 ms early while the publisher says `fair`. It needs no flood, no forged address and no IP id. It showed in 2 runs of 2. In one of them the credit fell to nothing after about 50 s, and in a third run, which looked only after 130 s, it was gone too. So in this network the gain lasts about a minute, probably until a new survey. The control, with no such answers, is capped and `degraded`.

tests/open_bugs/fairness_finds/silent-hop-lets-a-host-play-the-beacon.py shows it.

## The cause

`rule` in crates/survey/src/track/course.rs sees no difference where both ways are silent. The host's reply at the next depth is only `AsFar`, but that returns `Passes`, since no stranger came before it. A silence on the member's way may be its last router, so nothing after one should count unless it is `Genuine`. I read this from the code.
