# 193.5: A revocation waits for an admission that is on its way (open, no test in CI)

It is what remains of [189.1](189.1-a-large-admission-holds-up-a-revocation.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

A member that was 300 ms of round trip from the clerks submitted an admission of 3,000 members, of under 500 KiB, and then a revocation. The clerks had the revocation after 6.9, 7.0 and 7.8 s, where the aim is 5 s. A fourth run, on overloaded cores, took 37 s. Release 0.5.0 took 25 s in one run. In both controls the admission had arrived first, and the revocation took 2.0 and 2.2 s.

**The first cause.** A fetch brought 37 KB in each round trip, began again at each lost piece, and was polled before the next roster was asked for. It now asks for six windows at once, and keeps what comes after a hole. The small rosters behind a large one share its poll. `so_does_one_behind_an_admission_of_3000_from_across_the_world` tests that.

On real daemons, with the profile `dev`, 8 cores, and the submitting node 300 ms of round trip away:

| Clerks | Venue file | Before | With that fix |
|---|---|---|---|
| 4 | 0.5 MiB | 6.5 s | 2.1 and 2.7 s |
| 4 | 1.3 MiB | | 3.8 s |
| 4 | 3.1 MiB | | 5.4 s |
| 13 | 0.5 MiB | Over 60 s | 17.8 s |

**The second cause.** A node serves about 0.8 MB of rosters a second to all its peers together, so that no member can fill its link. Every clerk fetches from the submitting node at once, so none finishes early and helps the rest. For 31 clerks and 0.5 MiB that is 19 s. Most of the 17.8 s were the host's load of over 200, since the same build later took 5.5 s with 13 clerks, at a load of 100.

**Its fix.** A roster of over 128 KiB now travels packed, and the submitting node and the clerks grant each clerk a new roster beside the ration, at a steady 6 MB/s in all. [The decision](../taking-a-right-away.md#many-clerks) has the options and the figures.

**What is open.** The aim has not been shown on real daemons with 31 clerks. These runs had 32 cores that others shared, at a load of 30 to 130, and an admission of 3,000.

| Clerks | Before | With the fix |
|---|---|---|
| 13 | 5.5 s | 2.2 s at a load of about 50, and 4.5 to 6.3 s at about 100, all with the profile `dev` |
| 31 | Over 60 s | 4.9 to 7.2 s in nine runs, of which six were release builds. In a tenth, with `dev`, some clerks still lacked it after 60 s |

Most clerks had it after 2 to 3 s, and the last few came up to 3 s later. In a traced run with 13 clerks, the pieces had all left within a second, and the clerks spent most of the rest waiting for a processor. That has not been shown for 31. The tenth run was not traced. Another such venue ran beside it, and the script's one relay also carried every greeting to the absent members, so it may have dropped datagrams. A clerk that has used up its grant falls back on the ration. Run [the script](../../tests/open_bugs/breaker2_finds/an-admission-in-transit-holds-up-a-revocation.py) on quiet cores first.

**The tests** are `and_among_31_clerks`, `only_a_clerk_is_granted_a_new_roster_and_only_twice_and_an_earlier_release_gets_it_unpacked` and `a_packed_piece_is_unpacked_only_in_its_senders_turn_and_never_past_the_largest_roster`, in crates/roster/tests/rosters/spread.rs.
