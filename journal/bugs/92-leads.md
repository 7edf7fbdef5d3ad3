# Leads from testing posts, lenders and the verdict

A tester, a model, ran real daemons on Linux routers at b88321ad, on a very busy machine. It found 92.1 to 92.5. The load kept senders `degraded` for much of the time, so these runs say little about a false `fair`. Hosts took their clocks' bounds from the shim, and not from chrony.

## What held
Each was run once, unless it says otherwise.

- A rolling upgrade from 971e8a31 of a borrower, four lenders, their four posts and three readers, with the borrower first, carried 1,265 orders on lopsided routes. Every reader's median lag was at most 1 ms in each of the 12 states. Two orders had most of the west over 10 ms late and 14 most of the east, none under `fair`.
- A rolling upgrade of a post, its owner and five members, with the post first, kept the medians within 5 ms. The post's peers read two orders 16 and 22 ms early in the 9 s after the owner's restart, under `degraded`. The load may explain that.
- With the clerks' clocks set 5 s ahead and back, and then 0.7 s behind, readers through a post were within 1 ms at the median after the steps back.
- An owner was stopped and was killed, and no order was read over 5 ms early after either start. A restart of a post or of its peer made peers only late.
- An owner that restarted while its post was dead kept its other peers on time in 20 runs of 20. So did one whose post had no clock bound.
- A post that was cut off from its peers made its owner `degraded` after four orders.
- In a listed venue, a node with a /8 had at most one order read over 20 ms apart in each of four starts. A fifth, at a load of over 100, had 19, and 14 of them under `fair`.

## Leads
- **15.9 is not wholly fixed.** In an open venue of four, a node with a /8 took orders after about 40 s while it still credited a member 40 ms away nothing, in four runs of four. That member read 11 or 40 ms late, for about 35 s in the two runs that were followed closely. In one of those, the member ignored pings, `peers` called it on time, and the node said `fair` for 488 of 591 orders. Two controls with a /24 passed. That network had three routers at each site, numbered outside the /8, and its routers had no default route. The network of tests/open_bugs/fairness_finds/fleets.py, in commit b8a038d4, did not show it in seven runs, so there is no script. `count_guessed_on_link` counts a guess only while its panel is open.
- An owner whose only post is revoked and replaced in one step halves its round trips while the new post joins. The far members read 45 orders up to 15 ms early, 41 of them under `fair`, as in 5.13.
- When an owner's clock steps back by 30 ms, its post's peers read that much early for about a second. `ClockWatch` sees the step at once, but acts only on steps ahead.
- By the code, `Borrower::missed` needs all of four lenders, so an owner whose post dies no longer borrows while one lender is down.
- By the code, each lender has its own allowance of late peers, so a borrower can be `fair` with more late peers than any one allowance.
- Auctions, dense fleets, posts in an open venue, an upgrade with the borrower last, and the cases of 78.1, 78.2 and 78.4 to 78.7 were not run. Only the script of 92.2 was looped. Each other control passed once.

The wide netmask is mended under [15.9](15.9-wide-netmask-skips-the-survey.md#a-guess-that-outlived-its-panel). The replaced post became [95.6](95.6-fair-while-a-post-is-replaced.md), the step back [95.5](95.5-owners-step-back.md), and the four lenders [95.7](95.7-owner-needs-a-spare-lender.md). A borrower now [asks its readers](../asking-the-readers.md), which counts the peers that wait for any of its lenders together.

## The tests that changed
These were read, and not run.

| Test | Is it as strict? |
|---|---|
| crates/proto/tests/venue/loans.rs | Yes. Every old assertion stands, and the fall back to halves moves by one lender, as the rule did. No changed test has a lender withhold while none is spare, which is 92.1 |
| crates/proto/tests/venue/way_out.rs | Yes. Both cases must still be `degraded` after a pulse. `Reason::Uplink` is now checked only with a bad clock of the node's own, and no longer with too few lenders |
| crates/proto/tests/venue/verdicts.rs | Yes. It only gains a test |
| tests/operate/lenders.rs | Yes. It expects the higher threshold |
