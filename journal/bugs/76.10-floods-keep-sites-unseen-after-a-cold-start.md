# 76.10: Floods keep honest sites without credit after a cold start (open, no test in CI)

A model measured it in the simulator, as the price of the fix of [76.1](76.1-hidden-route-pays-after-a-cold-start.md).

Among 1,000 listed nodes under `host-only` without queues, 125 of 850 honest members had no credit 60 s after the whole venue started, 36 at 100 s and none at 130 s. They were up to 144 ms late meanwhile, and publishers said `unknown`.

Behind a flooded anchor, an honest site and a liar draw the same replies until a few probes leak through. [The decision](../first-sight.md) has the options, and one that is untried.
