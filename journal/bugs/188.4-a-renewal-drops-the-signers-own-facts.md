# 188.4: Renewing a site's facts drops the slow hop and the anchors that the signers added

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

A provider's statement of a later day renews a site's facts. The signers had listed a slow hop of 3 ms, and a second anchor that capped the first. After `venue requests` with the provider's usual statement, the roster had neither. The proposal and `review` print only the new facts, and `approve` asks no question, since the statement covers them. Both facts only lower a credit, so by the manual's rules the member then reads early. That gain was not measured on routers.

It showed in 3 of 3 runs. All 3 controls passed, in which `vouch --checked` renewed the facts.

**The cause.** `Requests::stated_sites`, in crates/config/src/request.rs, puts the statement's listing in the place of the roster's. The probes list a slow hop again only if the proposer sees it just then. They never bring back an anchor. The `last_router` that shows which subnets share a router is lost too, unless the probes find it again.

**The fix.** `Statement::renewal_of` keeps the larger slow hop, the last router, and each anchor that the statement does not name. The signers are asked about those, since the statement does not cover them. A proposal now prints each site's former facts beside the new ones. An anchor that a provider has given up stays until `unvouch --anchor` takes it back.

**The test** is `a_renewal_keeps_the_facts_that_hold_a_credit_down_and_shows_what_it_changes`, in tests/operate/admission.rs.
