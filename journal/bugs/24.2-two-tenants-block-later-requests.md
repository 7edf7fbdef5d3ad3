# 24.2: `propose requests *.request` is refused once two firms of one subnet differ in `answered`

The sixth clients tester, a model, found it. Its grade is Stuck, though deleting the request ends it. It is a regression, which the fix of 22.1 caused.

## The promise

docs/rosters.md says to run `propose` again "to add more changes to the same proposal", and refuses only a request that would undo a later roster.

## How it shows

Two firms in one subnet state the same facts, which their provider gave two days apart. Both requests are proposed. When a third firm's request is put beside them, the same command exits with 1.
It says that the first request "would undo what the signers have said", though they have said nothing, and the two requests together change nothing. Before the fix, it took the third request.

## The cause

`Requests::check_none_is_spent` in crates/config/src/request.rs applies each request alone, and counts a different `checked` as a change of facts. The subnet has only one tenant's date. `asked_of` applies all the tenants together.
By reading, a member is refused in the same way if it moves into a listed subnet with the same facts under an earlier date.

## The fix

A date alone is no change of facts, and the same facts keep their later date.
`tenants_who_were_told_the_same_facts_on_different_days_hold_up_no_later_request` in tests/operate/proposals.rs shows it. The tester's script passed.
