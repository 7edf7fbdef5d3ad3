# 15.10: A lender's renewal voids its loans

The tester of senders and posts, a model, found it. Its grade is Wrong, though it touches few orders.

## The promise

docs/posts.md says that a borrower is `fair` while most lend in full, and `degraded` if most withhold.

## How it shows

Three of four lenders run `posts renew` while the borrower is idle. Three seconds later it publishes. The posts' peers read its worst order 73 ms late, in each of six rounds,
while it says `fair`. No renewal gives at most 2 ms. Most lenders must change their plans within about ten seconds, as with timers that fire at the same hour.

tests/open_bugs/hosts/lenders-renewal-voids-a-loan.py shows it.

## The cause

`Fleet::set_plan` in crates/proto/src/post/fleet/mod.rs draws a new `fleet_key` for every plan, even if no post is revoked, and each loan's key derives from it.
The borrower is not told, and an idle one asks only every 10 s. Until then the posts cannot open its shares.
