# 59.3: Among 4,000 listed nodes, a few orders still have a head start of over 100 ms

A model found it in [the runs at full size](../landing-the-watchers.md#at-full-size), which give the command. Its grade is Wrong, and it is open.

On seed 9301 the head start was 123 ms at p99.9, and on seed 9302 at most 41 ms. It was not traced. The build before had head starts of that size on the early side, so we take these for early reads too, probably by `shorter-for-a-few` at quiet publishers.

It has no test, because one run takes about an hour of one core.
