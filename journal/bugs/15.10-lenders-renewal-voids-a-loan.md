# 15.10: A lender's renewal voids its loans

The tester of senders and posts, a model, found it. Its grade is Wrong, though it touches few orders.

## The promise

docs/posts.md says that a borrower is `fair` while most lend in full, and `degraded` if most withhold.

## How it shows

Three of four lenders run `posts renew` while the borrower is idle. Three seconds later it publishes. The posts' peers read its worst order 73 ms late, in each of six rounds,
while it says `fair`. No renewal gives at most 2 ms. Most lenders must change their plans within about ten seconds, as with timers that fire at the same hour.

## The cause, before the fix

`Fleet::set_plan` in crates/proto/src/post/fleet/mod.rs draws a new `fleet_key` for every plan, even if no post is revoked, and each loan's key derives from it.
The borrower is not told, and an idle one asks only every 10 s. Until then the posts cannot open its shares.

## The fix

The key now changes only when somebody must be shut out: a post is revoked or has expired, or the owner stops lending. Lenders that share a post will revoke it together too, so a post also takes shares under the previous key for 25 s.
An idle borrower asks twice in that time. Telling the borrowers was not built, since a lender keeps no list of them, and the word could be lost.

For those 25 s a revoked post's host can still send junk in a borrower's name, and so use up that borrower's room at this lender's posts. A post keeps one old key, so two revocations within ten seconds still void an idle borrower's loan from that lender.

The test is `an_idle_borrowers_loans_outlast_its_lenders_changes_of_plan`. In one run of the tester's script, on a crowded machine, each round's worst order was 1 to 3 ms late.
