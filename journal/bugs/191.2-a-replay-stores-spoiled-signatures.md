# 191.2: A member makes an honest node give false proofs of honest orders

A model found it by reading, and showed it on unchanged daemons with one false member. It broke "Anyone who has the venue file can check who signed an order".

**How it showed.** A subscriber resumed before its node's log, and the nearest peer gave the batches with other bytes in place of their signatures. The orders came right, but `evencast verify` rejected 101 of 101 proofs from that node.

**Cause.** `Backfill::take` stored a batch by its hash, which does not cover the signature.

**Fix.** It now checks the signature against every key of the publisher that the roster knows, which costs the core thread one check for each batch. A bad one ends that peer's answer. If a whole round brings no better, one such batch is taken, and twice as many after each further such round, until a good signature comes. Refusing them outright would make a gap of orders whose key the roster has forgotten. Taking all that follow the first would let one unverifiable batch open the rest of the hole to a false source.

**Test.** Two tests in crates/proto/tests/venue/sources.rs. The one with an honest holder fails without the check. The other has every peer spoil every signature, and the replay still ends.
