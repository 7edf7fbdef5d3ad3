# 29.4: a new firm's request with old answers undoes the signers' correction of its subnet

The eighth clients tester, a model, found it. Its grade is Promise. It is a way round the fix of 22.1, and no regression.

## The promise

docs/rosters.md says that `propose requests` refuses a request that would undo a later roster.

## How it shows

Two firms in one subnet were told the same last link of 2,400 us. The first joins, and a later roster corrects that to 100. The second firm's request then restores the 2,400 us, under the older date.
`propose` exits with 0, and lists that change with no warning. The tester's script showed it in 3 runs of 3, and its control in none.

Two smaller faults lie beside it, each seen once and with no script:

- Two tenants' requests that are proposed together get the date of the last file, and not the later date. If `unvouch --last-link` then takes the fact back, the request with the later date restores it.
- If `vouch --anchor` adds a second anchor of the same length, the member's request is refused as undoing that. It would only reorder the two.

## The cause

`Requests::check_none_is_spent` in crates/config/src/request.rs skips every applicant that is not yet a member, though `note_from` lets its answers replace the listed facts and their date.

## The fix

A newcomer's request is refused too, if its answers are no newer and it would change a gateway, a last link or an anchor of which any roster has spoken. It may still add a fact that none has.
Tenants that are proposed together get their latest date, and an anchor that is stated again keeps its place.

`a_newcomer_may_add_a_fact_but_undoes_no_correction_with_old_answers` and `tenants_that_are_proposed_together_get_the_latest_date` in tests/operate/proposals.rs fail without the fix. The tester's script passed.
