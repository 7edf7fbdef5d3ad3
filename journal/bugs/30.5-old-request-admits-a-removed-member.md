# 30.5: `propose requests *.request` takes up the enacted request of a member that has been removed

The seventh tester of the operator's tools, a model, found it. Its grade is Promise. It is a way round the fix of 21.8.

## The promise

docs/rosters.md says that `propose requests` refuses a request that would undo a later roster.

## How it shows

A member is admitted, and later removed. When the next firm's request is put in the same folder, the manual's command exits with 0, and proposes to admit the removed member again under a new id.
It does print a warning, and `review` exits with 1, so signers who review are stopped.

## The cause

`Requests::check_none_is_spent` in crates/config/src/request.rs passes over any request whose key is no present member's. A request has no date of its own, so one from a firm that asks to come back with its old key looks the same.

## The fix

A request under any key of a removed member is refused. `review` would not pass that key anyway, so a firm that is to come back joins with a new one.

`a_removed_members_request_does_not_admit_it_again` in tests/operate/proposals.rs fails without the fix. The tester's script passed.
