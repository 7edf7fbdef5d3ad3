# 193.5: A revocation waits for an admission that is on its way (open, no test in CI)

It is what remains of [189.1](189.1-a-large-admission-holds-up-a-revocation.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

A member that was 300 ms of round trip from the clerks submitted an admission of 3,000 members, of under 500 KiB, and then a revocation. The clerks had the revocation after 6.9, 7.0 and 7.8 s, where the aim is 5 s. A fourth run, on overloaded cores, took 37 s. Release 0.5.0 took 25 s in one run. In both controls the admission had arrived first, and the revocation took 2.0 and 2.2 s.

**The first cause, which is fixed.** A fetch brought 37 KB in each round trip, began again at each lost piece, and was polled before the next roster was asked for. It now asks for six windows at once, and keeps what comes after a hole. The small rosters behind a large one share its poll. `so_does_one_behind_an_admission_of_3000_from_across_the_world` tests that.

On real daemons, with the profile `dev`, 8 cores, and the submitting node 300 ms of round trip away:

| Clerks | Venue file | Before | Now |
|---|---|---|---|
| 4 | 0.5 MiB | 6.5 s | 2.1 and 2.7 s |
| 4 | 1.3 MiB | | 3.8 s |
| 4 | 3.1 MiB | | 5.4 s |
| 13 | 0.5 MiB | Over 60 s | 17.8 s |

**What is open.** By arithmetic, a node serves about 0.8 MB of rosters a second to all its peers together, and takes as much. Every clerk fetches from the submitting node at once, so none finishes early and helps the rest. That limit keeps a member from filling the node's uplink, and 31 copies of the largest admission would fill one of 100 Mbit/s for 10 s. So a fix must send less: compressed rosters, or a different part to each clerk. Both need new notes. [The script](../../tests/open_bugs/breaker2_finds/an-admission-in-transit-holds-up-a-revocation.py) now has 13 clerks.

**A doubt.** The one control with 13 clerks failed too, after 26.8 s, on a host whose load was over 200. So some of the 17.8 s may be 14 daemons of 3,000 members each on 8 cores, and not that limit. Run both on quiet cores first.
