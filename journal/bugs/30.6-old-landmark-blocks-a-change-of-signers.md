# 30.6: In a venue that was founded on 0.2.0, a landmark in a member's subnet blocks `propose signers`

The seventh tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

CHANGELOG.md says that venues founded on 0.2.0 run as they are, and docs/rosters.md gives `propose signers` as the way to change the signers.

## How it shows

A venue of 0.2.0 lists a landmark in a member's subnet, as that release's `venue add --subnet --landmark` allowed. After the upgrade, `propose revoke`, `remove` and `reseed` work. But `propose signers` fails with
"left unchanged: the anchor 192.0.2.1 lies in the subnet 192.0.2.0/25, where a member could claim it". So a signer whose key is stolen cannot be replaced by that command until every such landmark has been taken back.
A landmark that is listed twice does the same. It showed with files that the real 0.2.0 wrote, in 82 of 144 venues of random shape.

## The cause

`Open::with_edit` in src/commands/operate/proposing.rs applies the edit to a scratch draft. `VenueEdit::set_signers` in crates/config/src/edit.rs always writes `signed_founding = true`, which holds that draft to the rules of a new venue.

## The fix

`set_signers` keeps the kind of founding that the file has.

`a_landmark_that_the_second_release_allowed_blocks_no_change_of_signers` in tests/operate/proposals.rs fails without the fix. The tester's script passed.
