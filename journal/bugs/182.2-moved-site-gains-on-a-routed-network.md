# 182.2: A moved site keeps a small gain on a routed network (open)

**Found by** a model that played `false_watchers_hide_no_shorter_route_on_a_routed_network` on another seed at 8faa7a69. The figures are simulated.

**How it shows.** The best pair may gain 250 us once the move has been seen. The test's own seed gave 159 us, and the next one 400 us.

**Cause.** It was not traced. It may be [164.2](164.2-a-moved-site-on-a-routed-network.md).

**Test.** `false_watchers_hide_no_shorter_route_on_any_routed_network` is expected to fail.
