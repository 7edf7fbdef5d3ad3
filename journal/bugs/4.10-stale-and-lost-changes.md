# 4.10 Commands showed a stale roster, or lost a change

**Found by** the tester of the operator's tools, a model.

**How it showed.** `venue list` and `posts borrow` went by the venue file alone. Of 16 proposals made at once, 11 to 13 were lost. `venue add` replaced a neighbour's landmark,
and `posts renew` cut 365 days to 90.

**Cause.** Each command read the roster in its own way, and `propose`, `sign` and a first `posts add` took no lock.

**Fix.** Release 0.3.0 had mended `venue list` and the landmark. Every command now reads [the roster in force](4.1-cut-venue-file.md), and every edit locks its
directory. `renew` leaves a later end alone. `submit` keeps the comments at the end of the file, and `fairness --html` overwrites only a page.

**Tests.** `tests/operate/files.rs`, `proposals_and_signatures_made_at_once_all_count` in `tests/operate/proposals.rs`, and `renewing_never_shortens_a_delegation`.
