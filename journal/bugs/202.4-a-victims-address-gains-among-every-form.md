# 202.4: A colluder that gives a victim's address gains among every form (open, no test in CI)

CI found it at 6a187f81, in `a_listed_venue_is_fair_under_every_form_at_once`, a simulated listed venue of about 870. To see it, run that test at that commit, which takes ten minutes.

**How it shows.** One colluder, which played `victims-address`, had a credit that was too high at 55 of the 83 senders that were asked, by up to 106 ms. The colluders gained 85 ms, and 144 ms on one publisher's orders. I did not look at whether those senders said `fair`.

**Cause.** It is not traced. The test had passed at 1af8a946, and the estimator is the same in both. In between, 06d24620 made a simulated node quicker under a backlog, which moves every probe of a large venue's start a little. So I take this for a fault that the old timing happens to miss, and the test's pass rests on its seed.

**State.** 06d24620 is taken back, which leaves the simulator with its older and harsher charge of 11.9 us. The test passes again, and that is no fix. The [simulated bursts](../what-a-batch-costs.md) hold only with that commit, so it should return once this is traced.
