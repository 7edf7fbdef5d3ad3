# 59.2: With every form played at once, a colluder still gains 140 ms after 200 s

A model found it, by adding the form `floats-with-half-the-controls`. Its grade is Wrong, and it is fixed. Figures are simulated.

**How it shows.** The test of every form at once gives each colluder one form, so a new form makes the venue larger and moves every seat. The head start was then 140 ms, and the best colluder gained 18 ms on average.
That held in three builds. The new form does not pay in a team of other moves, and the same test without it passes.

**The cause** was `floats-to-and-fro`, in a subnet whose routers another colluder floods. A log of its audits showed it stuck at 14 or 15 accusers, where 16 make a finding. An audit that met it at its listed site drew silence on both sides. It then ended for two minutes, or pressed on and took the member's forged answer for a leak.

**The fix** has three parts, which were measured only together. An audit that presses on convicts a member that answers six times, and often, while its subnet does not. A member with three votes against it is audited again at the hop before, within 15 s. Its audit also goes before those of members that are already convicted. It then had 23 to 25 accusers.

The form was first taken out of the catalogue, which made the test pass and hid the bug. It is back, and `a_listed_venue_is_fair_under_every_form_at_once` now passes. The run without the form is kept as a test of its own, with the same limits.
