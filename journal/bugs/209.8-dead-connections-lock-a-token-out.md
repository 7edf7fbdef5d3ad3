# 209.8: Dead connections lock a token out for 10 s

A tester, a model, found it in 0.5.0.

**How it showed.** A firewall forgot both connections of a token with `--connections 2`. Its clients dialled again after 3 s, and were turned away 60 times as `full`. A lease of 8 s lapsed.

**Cause.** A connection kept its place until its host had answered nothing for 10 s.

**The fix.** After 2 s it keeps its place only until its own token needs it, as a reader whose input has ended does. That holds whether the token has reached its own cap or the node's. The old connection is then closed, so a token cannot pass its cap by keeping silent for a while. No other token can take the place.

On busy cores the test then showed an older fault, in 13 of 20 runs. In the turn in which such a connection was closed, its place still counted as free, so a third connection passed the cap.

**The test** is `a_connection_whose_host_has_stopped_answering_gives_way_to_its_tokens_next`.
