# 2.13 Other rules counted as the same roster, and a stopped peer's counted for ever

**Found by** the testers of the operator's tools and of stress, both models.

**How it showed.** A node whose file lacked a move and a vouch said `roster_agreed`. And after a reseed, one peer that stopped before it had reloaded kept three healthy nodes at 503.

**Cause.** The print in a pong covered only the seed, the ids and the keys. A peer's last print was kept until 64 others had answered, which never happens in a small venue.

**Fix.** A pong carries a second print, which adds the roster's number, rules, addresses and sites. Health uses that one. A start waits only for the first, since quorums depend on nothing else.
A peer's print is dropped once it has left a ping unanswered for 2 s.

**Cost.** None, since pongs are padded to the full size.

**Tests.** `other_rules_or_addresses_are_another_roster_until_its_holder_stops` in `crates/proto/tests/venue/old_rosters.rs`.
