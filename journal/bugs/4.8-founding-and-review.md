# 4.8 Nobody signed the founding, and `review` skipped a link set by a rule

**Found by** a reviewer and the tester of the operator's tools, a model.

**How it showed.** Two foundings with different signers had one fingerprint. A last link of 30 ms passed `review` if `max_last_link_us` set it.

**Cause.** The fingerprint covered only the roster. `review` looked at three kinds of change, and not at their effect.

**Fix.** Release 0.3.0 had [the signed founding](../signed-founding.md). `review` and `sign` now share one list of sites: those in which any member would be timed by
other facts than before. A change of rules also says which rule it alters.

That was not enough. Release 0.3.0 called a false link unsettled whenever the signer was within 10 ms of the site, so even a vouched 30 ms passed. It is now
suspect, which fails the review. That finding arose for none of 180 true sites in each of three simulated profiles.
It did arise on real routers, for a true fact and a signer whose own router hangs below the applicant's. That one case is still called unsettled.

A venue still has no signers unless its founders name them, and probes still cannot prove a fact. The manual founds every real venue with signers, by `join --signer`. A node could refuse
all others, but the venue files of both releases must still open, and most have none. The config's `signed_only` does that for an operator who wants it.

**Tests.** `facts_that_a_member_gets_by_a_rule_or_from_a_wider_prefix_are_asked_about` in `tests/operate/proposals.rs`, and
`a_long_last_link_that_a_signer_nearby_does_not_pass_stands_against_signing` in `testbed/world/tests/admission.rs`.
`in_a_new_venue_whoever_edits_the_file_cannot_replace_a_members_key` in `crates/config/tests/in_force.rs` shows the open part.
