# 2.14 State outlived the roster that produced it

**Found by** the testers of stress and of the core, both models.

**How it showed.** Removing a dead witness left the waiting orders unconfirmed. After a rate of 16 bytes a second was put right, a node refused orders for 257 s. A publisher that took up a lower rate one
second after its peers fell a minute behind. In release 0.2.0, a node whose last peer was removed stayed `cut_off`, which was already mended.

**Cause.** Acknowledgements were counted only when one came. A rate limit is kept as a time, so a debt that was reckoned at one rate stayed under the next.

**Fix.** A change of roster counts the acknowledgements again. A change of rules forgives every debt, and receivers allow the higher of the two rates for 10 s more.

**Cost.** Each change of rules lets every publisher send one more burst.

**Tests.** The last three in `crates/proto/tests/venue/confirmations.rs`.
