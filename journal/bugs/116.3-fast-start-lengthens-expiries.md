# 116.3: A start with a fast clock lengthens the first orders' expiries (open)

A tester, a model, found it at 5e0ff512, in a record of clients on real daemons.

**Promise.** A quote with `expires_in_s=0.3` does not count if it reaches the tape later than that. No promise depends on a node knowing the time of day.

**How it shows.** One node of four starts again with its clock 20 s fast, and is cut off for 5 s as soon as it takes orders. Its first quotes have true instants, but are signed with an expiry of 20.3 s. They count on the tape at an age of 6 s. Three runs had 6, 8 and 14 such quotes of 40, which came from Python and from the command. With a true clock, none counted.

**Cause.** This is by reading. A waiting client connects before the node knows the venue's time, so its steady clock begins at the host's time. The node then learns the venue's time and takes orders. But `SteadyClock::poll_skew` tells a fall of the skew only with the next heartbeat, up to 0.5 s later. Until then the client reckons `expires_ns` from the old skew, and the node signs it unchanged.

**Script.** `tests/open_bugs/operator_finds/fast-start-lengthens-expiries.py`. It showed the bug in four runs of five, and in neither of two controls.

## State

It is open, and no fix has been tried. The last test in `crates/api/src/steady.rs` is expected to fail. It shows only the stale skew, and not the signed order. The node knows which skew it last told each connection, so it could refuse or correct such an order.
