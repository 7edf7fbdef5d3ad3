# 22.1: `propose requests *.request` brings back a fact that the signers have corrected

The sixth tester of the operator's tools, a model, found it. Its grade is Promise. It is a way round the fix of 21.8, and no regression.

## The promise

docs/rosters.md says that `propose requests` refuses a request that would undo a later roster.

## How it shows

A firm's request states a last link of 2,400 us. The signers correct it to 100 with `propose vouch` before they sign, which is the usual answer to a review. When the next firm's request is put in the same folder,
the manual's command also restores the 2,400 us, under the older date. `propose` and `review --no-probes` exit with 0, and list that change with no warning.

The same command undoes a correction that is still in the open proposal. It also restores a gateway that the firm's own host named, and that a later roster took back with `unvouch --gateway`.

## The cause

`Requests::check_none_is_spent` in crates/config/src/request.rs knows a request as spent only if some enacted roster listed all of its answers. A corrected answer was never listed. It also looks at neither the open
proposal nor the applicant's own claims, which `note_from` does use.

## The fix

The rule no longer looks for the request's facts in earlier rosters. A member's request may change its site's facts only if its `answered` is later than any date that they have had, in the open proposal too.
So a correction on the same day takes `propose vouch`.

`a_request_does_not_undo_a_correction_that_is_still_in_the_proposal` in tests/operate/proposals.rs shows it. The tester's script passed in all three forms.
