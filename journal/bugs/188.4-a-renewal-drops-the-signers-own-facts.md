# 188.4: Renewing a site's facts drops the slow hop and the anchors that the signers added (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/a-renewal-drops-the-signers-own-facts.py) shows it.

A provider's statement of a later day renews a site's facts. The signers had listed a slow hop of 3 ms, and a second anchor that capped the first. After `venue requests` with the provider's usual statement, the roster had neither. The proposal and `review` print only the new facts, and `approve` asks no question, since the statement covers them. Both facts only lower a credit, so by the manual's rules the member then reads early. That gain was not measured on routers.

It showed in 3 of 3 runs. All 3 controls passed, in which `vouch --checked` renewed the facts.

**The cause.** `Requests::stated_sites`, in crates/config/src/request.rs, puts the statement's listing in the place of the roster's. The probes list a slow hop again only if the proposer sees it just then. They never bring back an anchor. The `last_router` that shows which subnets share a router is lost too, unless the probes find it again.

**A proposed fix.** Keep each listed fact that can only lower a credit, unless the signers take it back. Have `review` print every fact that a proposal drops or changes.
