# 59.3: Among 4,000 listed nodes, a few orders still have a head start of over 100 ms

A model found it in [the runs at full size](../landing-the-watchers.md#at-full-size), which give the command. Its grade is Wrong, and the cause that was traced is fixed.

On seed 9301 the simulated head start was 123 ms at p99.9, and on seed 9302 at most 41 ms. Our guesses were `shorter-for-a-few` at quiet publishers, and then `victims-address`.

**The cause** showed in a list of every sender's credits. Each of four bad credits was one sender's, for a site that played `subnet-moves-home` or `shorter-for-a-few`. Its only one or two probes to that gateway had drawn nothing, so it had no cap for 100 s. The watchers had found the move, but their own routes had grown, so their figure took nothing off.

**The fix:** a site with a finding against it gets no credit until the sender has timed its gateway or the new hop. After four misses the gateway is taken to be silent by nature.

The test is `a_site_that_may_have_moved_gets_no_credit_while_the_first_probes_to_its_gateway_are_lost`. I did not run the fix at 4,000 nodes. Seed 64103 gave 88 ms at p99 before it, and that run was not traced, so it may have another cause.

## State
**Fixed.** At b88321ad I ran 4,000 listed nodes under `host-only` without queues, on the new seed 88001, from 100 s after their start. Over 4,738 orders the early side was 189 us at p99, and 218 us at most.
The head start was still 144 ms, but all on the late side, which is [76.10](76.10-floods-keep-sites-unseen-after-a-cold-start.md). Seed 64103 was not run again.
