# 78.4: a post that hears no ICMP keeps its credits

**Found by** the fairness tester, a model, on real routers at 971e8a31. It is fixed.

**How it showed.** A route shortened after the post's firewall had begun to drop ICMP. That member read 20 ms early for good, under `fair`.

**Cause.** An estimator keeps a credit through silence, and leaves it to its node to stop. A post never asked.

**Fix.** A post withdraws each leg whose answers have stopped. The owner then treats the peer as one that the post has yet to time: it gets a stand-in's credit, and counts against `fair`. The post goes on probing, and takes the peer back with the first new figure. Calling the whole post unfit would also have ended its probes, and so it could never have recovered.

**Cost.** Such peers are late by their legs. A route that shortens in the first seconds of the silence still pays for those seconds.

**Test.** `a_post_that_hears_no_answers_gives_up_its_credits_until_it_does`.
