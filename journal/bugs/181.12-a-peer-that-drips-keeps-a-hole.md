# 181.12: A near member that drips keeps a hole in a node's tape

A tester, a model, found it on real daemons, with one altered member.

**How it showed.** A node had leapt, and its nearest peer answered each request for old blocks with one byte. After 130 s its readers still waited for blocks that all four clerks had.

**Cause.** Any byte renewed a source's turn, and sources are asked one at a time, the nearest first.

**Fix.** A turn lasts 2 s. Whole entries put its end off by a second for each 128 KiB, to at most one turn ahead, so a fast start earns no slow finish. Bytes of an unfinished entry may be junk, and count only at 2 MiB a second. A source that falls short is passed over for that round. If a round brings nothing because every source was too slow, the turn doubles, up to 64 s, so that a slow link still gets a large entry.

Dropping a slow source for good would lose blocks that only it has. One fixed pace would either let junk hold a turn for minutes, or never finish an entry on a lossy link.

**What it costs.** A source that loses its turn loses the part of an entry that it had brought.

**Tests.** `a_near_peer_that_drips_loses_its_turn` and `sources_that_are_all_slow_get_longer_turns`.
