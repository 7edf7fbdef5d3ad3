# 132.1: On a routed network, sites that have moved keep some nodes from `fair` (open, no test in CI)

A tester, a model, found it in the simulator at 2fae8936. It is probably a cost of the fix of [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md). Figures are simulated, from one run each.

    evencast sim run --seed 13206 --profile routed --nodes 80 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --watch-opening --rate 200 --seconds 2 --warm-up-least 400 --warm-up-limit 400 --attack hide-shortening:form=shorter-for-a-few

From 93 s to the end at 400 s, about 8 of the 68 honest nodes did not say `fair`, and at least one never said it. With no attack, and under the same attack at 475c4788, all had said it by 61 s.
With the two later fixes of 120.1 and 114.1, nine did not say it at 150 s.
On seed 13205 about ten were in that state at 240 s. There 475c4788 had not been `fair` everywhere by 80 s either.

**The cause was not traced.** Those nodes' estimators were content at the end, so the reason is one of the core's. The guess is `ManyLate`: every colluder is now late, which uses up the allowance for liars, and this profile has late honest members too. The verdict would then be true, but colluders bring it about.
