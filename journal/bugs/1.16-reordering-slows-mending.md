# 1.16 A link that reorders slowed the mending of a log to a few batches a round trip

**Found by** the simulator's campaign, once its old disks were copies of running logs. Seed 11 of `--damage --gaps` broke. Its grade is Stuck.

**How it showed.** In the simulator, a restored node lacked about 900 orders of one publisher, and fetched them from a peer 240 ms away. It gained about 25 orders a second. After 34 s it still said `disk_ok: false`, and a new subscriber was still waiting.

**Cause.** A batch is proven by the hash in the one after it, so `Mender::take` took only the very next one. When one datagram was overtaken, the rest of the fetch's 64 KiB was thrown away. A jitter of 20 us was enough.

**A wrong guess.** I first thought that the node was waiting for a silent peer, at a batch that was past retention. A trace showed steady progress instead.

**Fix.** The mender keeps what the peer that it has asked gives too early, up to one fetch's worth, and takes each batch once its hash is named.

**Cost.** Up to about 1 MiB of memory while eight fetches are under way. Mending still takes a round trip for each 64 KiB of one chain.

**Test.** `a_copy_of_a_running_log_is_whole_before_the_venue_has_settled` in `testbed/checker/tests/damage.rs`. I also wrote one for the pure core that changed a link's delay every 50 us. It passed without the fix, so I dropped it.
