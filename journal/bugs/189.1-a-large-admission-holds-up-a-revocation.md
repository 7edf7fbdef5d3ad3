# 189.1: A large admission does not spread, and holds up the revocation behind it

A model found it on real daemons of release 0.5.0. Five of 3,005 members ran. One that was no clerk submitted an admission of 1,000 more, and a revocation. After 45 s no clerk had either, and the revoked key's order was confirmed.

**The cause.** A fetch of over 128 KiB could begin only from the one peer that a node had drawn for the round, among all members. Each poll then waited 4 s for absent members, and news went to only three clerks at each hop.

**The fix.** Peers that offer a large roster take turns, one in each round. A poll ends after 0.7 s if the clerks agree and nobody objects. The submitting node and the clerks tell every clerk. Letters, which also drew from all members, go to the clerks too until a peer has the roster. [The decision](../taking-a-right-away.md#spreading) has the figures.

**The test** is `a_revocation_behind_a_large_admission_reaches_every_clerk_in_five_seconds_while_most_are_absent`, in crates/roster/tests/rosters/spread.rs.
