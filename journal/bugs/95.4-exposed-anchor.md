# 95.4: a site that contradicts its anchor keeps every sender in doubt, until it cheats

**Found by** a model that read [5.10](5.10-colluders-make-peers-late.md), where no fix had been tried. A developer, a model, found the second half while it wrote the test.

**How it showed.** A listed anchor answers 200 ms late, and the gateway behind it answers promptly. The gateway capped the credit, so nobody was early, yet every sender said `unknown` for good. When the member then slowed its gateway, the cap aged out. It read 100 ms early, and the sender now said `fair`. These figures are from the estimator's own tests.

**Cause.** The doubt stood in for a memory. It lasted just while it was not needed.

**Fix.** Once every answer of the gateway has shown the contradiction for 30 s, the sender keeps that cap, and lets it rise only as the anchor's round trip does. It is then `fair`. The cap ends when the anchor has lost most of its slowness, or the watchers explain it by a route.

I first meant to drop the doubt only where the hop before the gateway caps the site too. A test showed that the watchers already settle that case.

**Cost.** The memory does not outlast a restart. A member that slows its gateway from the start was never seen, which is 5.7. An honest site whose unseen short cut ends is late until the sender restarts.

**Test.** `a_site_that_has_exposed_its_anchor_leaves_no_lasting_doubt_and_gains_nothing_by_slowing_its_gateway`.

## State
It is fixed for listed sites. A surveyed site that contradicts what the roster vouches for still leaves its doubt, which stays under 5.10.
