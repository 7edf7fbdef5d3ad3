# 201.1: when colluders' routes shorten, honest peers become late (open, no test in CI)

**Found by** a model, while it timed [hidden moves among 1,000 nodes](../silent-routes.md#among-1000). Figures are simulated, from one run.

    paid --rate 5 --warm-up 40 --nodes 1000 --seconds 45 --seed 20101 --trace --attack hide-shortening:form=shorter-way-to-anchor:start=1s

## How it shows
The routes to the colluders' own anchors lose a detour of up to 50 ms each way, and they fill the gap with queues. No honest route changes.
Within 6 s, about 10,600 of the 720,000 pairs of honest nodes were over 1 ms late, and the worst by 50 ms. That fell to 4,000 after 15 s, and to 550 after 44 s. Nodes said `fair` for 99.6% of the run. No liar's credit was too high.

The same attack among 200 nodes made no honest pair over 0.4 ms late. 8faa7a69 was not run, so we do not know whether this is new.

## The cause
It has not been traced. The worst lateness equals the detour, and it ends at about the pace at which senders time their stations again. So some senders seem to take the colluders' fall off other routes.
The two places that can do that are `listed/shortcut.rs` and the queue that `listed/timing.rs` takes off each sample.

## Tests
There is none, since the run takes eleven minutes of processor time. A smaller venue that shows it has yet to be found.
