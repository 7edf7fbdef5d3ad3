# 76.10: Floods keep honest sites without credit after a cold start (open)

A model measured it in the simulator, as the price of the fix of [76.1](76.1-hidden-route-pays-after-a-cold-start.md).

Among 1,000 listed nodes under `host-only` without queues, 125 of 850 honest members had no credit 60 s after the whole venue started, 36 at 100 s and none at 130 s. They were up to 144 ms late meanwhile, and publishers said `unknown`.

Behind a flooded anchor, an honest site and a liar draw the same replies until a few probes leak through. [The decision](../first-sight.md) has the options, and one that is untried.

## State
**No fix is possible** without bringing 76.1 back.

In one world a site is honest and its anchor is flooded. In the other it has moved next to the sender, its new routers are flooded too, and a queue keeps its gateway as far as before. Until a probe leaks, the sender's replies are the same, so whatever it credits the first is a head start for the second.

The untried idea was to bound the queue by the gateway's round trip from the nearer watchers. That holds only for a queue that stands still. A liar can empty it for half of each second, so that half of the watchers see none while half of the senders take their one sample through it, [as in 61.2](61.2-swinging-queue-hides-a-shorter-route.md).
So the wait is set by the leaks. A sight takes about six, and 190 probes a second draw two a second for a whole lot. Only more probes at a flooded router would shorten it, and those are already over budget (5.12).

`a_site_behind_a_flood_is_credited_as_soon_as_any_other` is expected to fail, and `a_route_that_is_hidden_from_the_start_is_never_credited_as_listed` is its twin.

That holds only for the anchor's own replies. A site that lists an [inlet](../inlets.md) now gets its first sight from its own router, and among 1,000 nodes no honest peer was late from 51 s on. The bug stays open for sites with no inlet.

The leaks now go to [the wardens that can make a first sight](../large-start.md), which shortens that wait and does not end it.
