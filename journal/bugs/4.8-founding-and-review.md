# 4.8 Nobody signed the founding, and `review` skipped a link set by a rule

**Found by** a reviewer and the tester of the operator's tools, a model.

**How it showed.** Two foundings with different signers had one fingerprint. A last link of 30 ms passed `review` if `max_last_link_us` set it.

**Cause.** The fingerprint covered only the roster. `review` looked at three kinds of change, and not at their effect.

**Fix.** Release 0.3.0 had [the signed founding](../signed-founding.md). `review` and `sign` now share one list of sites: those in which any member would be timed by
other facts than before. A change of rules also says which rule it alters.

That was not enough. Release 0.3.0 called a false link unsettled whenever the signer was within 10 ms of the site, so even a vouched 30 ms passed. It is now
suspect, which fails the review. That finding arose for none of 180 true sites in each of three simulated profiles.
It did arise on real routers, for a true fact and a signer whose own router hangs below the applicant's. That one case is still called unsettled.

The manual founds every real venue with signers, and `join` writes `signed_only`, so such a node runs no unsigned file. `evencast config` did not write it, so a node that was set up
that way, and had lost its disk, would run a file from which the signers had been cut. It now writes the line whenever its venue file is signed.

**What is left.** A venue whose founders name no signers trusts whoever hands out its file. No node can mend that and still open the venues of both releases:

- An unsigned file with a config of version 1 and an empty `data_dir` is what a member of a released venue has after a lost disk, and it must start. A venue that is made by hand today is the same
  bytes. So a node cannot refuse the one and run the other.
- In such a venue, the documented `venue revoke NAME KEY` replaces a lost key, so it can bear no signature of the old one. A keeper who steals a member's seat runs the same command, and writes the
  same file. So a node cannot take the one and refuse the other.

Probes also still cannot prove a fact, as [the admission's limits](../../crates/review/README.md) say.

**Tests.** `facts_that_a_member_gets_by_a_rule_or_from_a_wider_prefix_are_asked_about` in `tests/operate/proposals.rs`, and
`a_long_last_link_that_a_signer_nearby_does_not_pass_stands_against_signing` in `testbed/world/tests/admission.rs`.
`in_a_new_venue_whoever_edits_the_file_cannot_replace_a_members_key` in `crates/config/tests/in_force.rs` shows what is left, and
`the_commands_write_configs_that_are_safe_from_a_proxy_and_from_an_unsigned_file` in `tests/operate/founding.rs` shows the configs.

## Since rosters are always signed

Now that [every change is a signed roster](../signed-history.md), no edit replaces a member's key. It takes a signed roster, which every node logs and every subscriber is told of. The expected failure became a case of `a_venue_that_has_run_takes_no_change_that_nobody_signed_however_its_file_is_laid_out`. A venue that has not yet named signers takes them from whoever writes the node's file, and docs/rosters.md states that limit.
That signer can then replace a key, so [it stays a known issue](../tests-second-reading.md), and `whoever_writes_the_file_of_a_venue_with_no_signers_cannot_make_itself_the_signer` is expected to fail.

## No fix is left to try

The one rule left is that the members' own keys must countersign the first signers. But a node on a new disk has only the file to tell it who the members are, so the file's writer would still own it. The rule would also refuse the foundings that release 0.3.0 documents. `a_venue_that_has_run_names_signers_only_with_the_members_that_ran` in `crates/config/tests/in_force.rs` bounds it.

## What was argued before the permit

No fix is possible. Another model checked the part that the argument above leaves out, which is a node that still has its disk. Its venue names nobody who may choose signers, except by writing that file. An honest keeper who runs `evencast venue found` writes a founding under a key that the node has never seen. A thief runs the same command, so the node cannot take the one and refuse the other. It could only ask its operator to say the same thing in a second file, or ask for keys that may be the lost ones which the founding is meant to replace.

## State

It is fixed by [a permit](../founding-permit.md), which is the second file that the argument above dismissed.
