# 182.1: Held replies make some copies early while a venue starts (open)

**Found by** a model that played `held_replies_earn_a_site_that_is_adrift_nothing` on other seeds at 8faa7a69. The figures are simulated.

**How it shows.** Among 80 nodes on `noisy`, under `shorter-for-a-few`, the early side of the first 70 s may be 500 us. Seeds 13202 to 13206 gave 103, 624, 156, 1,988 and 1,023 us, and the test played only the first.

**Cause.** It was not traced.

**Test.** `held_replies_earn_a_site_that_is_adrift_nothing_on_any_seed` is expected to fail.
