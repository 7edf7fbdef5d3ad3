# 59.2: With every form played at once, a colluder still gains 140 ms after 200 s

A model found it, by adding the form `floats-with-half-the-controls`. Its grade is Wrong, and it is open. Figures are simulated.

**How it shows.** The test of every form at once gives each colluder one form, so a new form makes the venue larger and moves every seat. The head start was then 140 ms, and the best colluder gained 18 ms on average.
That held in three builds. The new form does not pay in a team of other moves, and the same test without it passes.

**The cause** is not traced. The first guess was `floats-to-and-fro`, which an audit can meet while it is at its listed site. Repeating audits did not mend it. Whether 0.3.0's ballots would pass in that venue is not known.

The form was first taken out of the catalogue, which made the test pass and hid the bug. It is back, and `a_listed_venue_is_fair_under_every_form_at_once` is expected to fail. The run without the form is kept as a test of its own, with the same limits.
