# 67.2: A dead node's last orders prolong its writer's lease

A model found it at 891fc32b, by printing each of a standby's openings in `bench/failover.py`. Its grade is Stall, and it is fixed.

**How it shows.** When only the maker died, the name was free after 1.3 s. When its host died or hung, that took 1.8 to 1.9 s in three trials of four.

**Cause.** A node that stops has sent its last batches to the far clerks only. They reach the tape by repair, about 0.7 s late, and each renewed the lease from its time on the tape. We had guessed at a change of leader.

**Fix.** A turn renews the lease from its instant.

**Test.** `a_late_turn_renews_the_lease_only_from_its_instant` in `crates/tape/tests/rules/writers.rs`.
