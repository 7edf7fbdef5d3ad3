# 132.1: On a routed network, sites that have moved keep some nodes from `fair` (open, no test in CI)

A tester, a model, found it in the simulator at 2fae8936. It is probably a cost of the fix of [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md). Figures are simulated, from one run each.

    evencast sim run --seed 13206 --profile routed --nodes 80 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --watch-opening --rate 200 --seconds 2 --warm-up-least 400 --warm-up-limit 400 --attack hide-shortening:form=shorter-for-a-few

From 93 s to the end at 400 s, about 8 of the 68 honest nodes did not say `fair`, and at least one never said it. With no attack, and under the same attack at 475c4788, all had said it by 61 s.
With the two later fixes of 120.1 and 114.1, nine did not say it at 150 s.
On seed 13205 about ten were in that state at 240 s. There 475c4788 had not been `fair` everywhere by 80 s either.

## The cause
On seed 13206, at 110 s, all seven honest nodes that did not say `fair` gave the reason `ManyLate`. The report's `unready` hid that, since it listed only the estimator's reasons. It now gives the core's too.
A node allows for 15% liars and 5% besides. All twelve colluders are adrift, and so late for every sender, which uses up the first allowance. By that count, a sender with more than three late honest peers is then over the limit. The verdict is true, and with no attack the liars' allowance only hides those peers.

A wider allowance would let a node say `fair` while a fifth of the honest members are late, so none was tried. The remedy is to serve the honest peers on time, by posts or by [114.1](114.1-a-full-size-start-does-not-settle.md)'s first sights.

**CI has no test of it**, since it takes minutes of simulated time among 80 nodes, and changes of the probes move it from seed to seed. The command above shows it in the report's opening.
