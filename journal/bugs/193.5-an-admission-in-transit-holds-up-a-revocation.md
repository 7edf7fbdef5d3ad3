# 193.5: A revocation waits for an admission that is on its way (open, no test in CI)

It is what remains of [189.1](189.1-a-large-admission-holds-up-a-revocation.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

A member that was 300 ms of round trip from the clerks submitted an admission of 3,000 members, of under 500 KiB, and then a revocation. The clerks had the revocation after 6.9, 7.0 and 7.8 s, where the aim is 5 s. A fourth run, on overloaded cores, took 37 s. Release 0.5.0 took 25 s in one run. In both controls the admission had arrived first, and the revocation took 2.0 and 2.2 s.

**The cause.** A fetch brings 37 KB in each round trip, and a roster must arrive before the one that follows it. By arithmetic, the largest admission takes 34 s at that distance.

**A fix** could ask for several windows at once. [The script](../../tests/open_bugs/breaker2_finds/an-admission-in-transit-holds-up-a-revocation.py) shows it.
