# 9.7: `unvouch` can put a member in another site with no question and no probe

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `sign` refuses a proposal that puts a member in a site until it is given `--provider-asked`, and that `review` probes each
new site.

## How it shows

A block is listed with an anchor at 40 ms, and a member's own subnet inside it with a last link of 10 us. `venue propose unvouch` of that subnet looks
like a change that can only take credit away: `review` prints "no longer lists", has no site to probe, and exits with 0, and `sign` asks nothing.
Afterwards the member goes by the block, and so by the 40 ms that nobody has checked for it. A move into the same block is refused without
`--provider-asked`.

## The cause

`for_providers` in src/commands/operate/signing.rs and `review` in src/commands/operate/review.rs look at `Admit`, `Move` and `SetPrefix`, and not at
which members' notes differ between the two rosters. So they pass over `DropPrefix`.

## The fix

`review` and `sign` share one list of sites, which is found by comparing each member's facts before and after.

The test is `facts_that_a_member_gets_by_a_rule_or_from_a_wider_prefix_are_asked_about` in `tests/operate/proposals.rs`.
