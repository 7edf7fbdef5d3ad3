# 4.9 Kept rosters overruled the venue file, even another venue's

**Found by** the storage tester, a model.

**How it showed.** A node whose `venue_file` named the venue "live" ran in "rehearsal", whose data directory it still had, and confirmed an order there. In
another run one flipped bit in `rosters.toml` changed a rule, and the node then refused every true roster.

**Cause.** Where the two files had different foundings, the kept one always won. That is right against an edited venue file, but only if the kept one is known
to be whole and to be meant.

**Fix.** Kept rosters now outrank the venue file only if they have its name, at least one signed roster pins their founding, and the file names no signers. In
every other case the node does not start, and names both files. A checksum in `rosters.toml` would not have covered the files that release 0.2.0 wrote.

**Cost.** A node whose venue file has an edited founding no longer starts until the file is replaced. A running node still keeps its roster.

**Tests.** `kept_rosters_of_another_venue_or_founding_stop_a_start` and `no_flipped_bit_in_the_kept_rosters_changes_the_venue` in `crates/config/tests/in_force.rs`.
