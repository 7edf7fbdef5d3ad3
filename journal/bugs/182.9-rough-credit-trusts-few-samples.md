# 182.9: A rough credit trusts the scatter of too few samples

**Found by** `a_first_sample_earns_a_credit_that_is_never_too_high`, once [the watchers' changes](../silent-routes.md) had thrown its dice afresh. The figures are simulated.

**How it showed.** Five seconds into a start of 200 nodes on `noisy`, one sender credited a peer 572 us too much, where 300 are allowed. It still refused orders.

**Cause.** A rough credit was lowered by twice the widest scatter of as few as twenty samples. We take it that those missed the long holds, but did not read that sender's figure.

**Fix.** The margin is eight times that scatter until eighty samples have been compared. Rough credits are lower meanwhile, in a sender's first seconds. The margin is still learnt, so this makes the fault rarer and does not rule it out.

**Test.** The one above, with its seed and limit.
Four more seeds were added after the fix, with no further tuning, and all pass.
