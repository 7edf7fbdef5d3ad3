# 21.8: `propose requests *.request` takes up an enacted request again, and undoes later rosters

The fifth tester of the operator's tools, a model, found it. Its grade is Promise. It is a sibling of [21.5](21.5-old-editable-file-undoes-later-rosters.md).

## The promise

docs/rosters.md and the command's help give `evencast venue propose requests *.request` as the way to admit firms, and no step deletes a request once it is enacted. A command should undo nothing that it was not asked to.

## How it shows

A member is admitted. The signers later move it, and correct its last link from 2,400 to 100 us. Another firm's request is then put in the same folder, and the manual's command is run. The proposal also moves the
first member back to its old address, and restores the 2,400 us under an older date than the roster has. `propose` and `review --no-probes` exit with 0. They list those changes, with no warning, and `sign` asks
for `--provider-asked` as it would for the new firm alone.

## The cause

`Requests::asked_of` in crates/config/src/request.rs takes any request under a member's key for a wish to move, and nothing in a request says that it is newer than the roster. `note_from` puts a provider's answer before what is listed,
whatever their dates.

## The fix

`propose requests` refuses a member's request that asks for an address or for facts which that member has had, and no longer has. It names the file. [22.1](22.1-old-request-undoes-a-correction.md) made the rule for facts stricter. A wish to go back is proposed with `move` or `vouch`.

`a_request_that_was_enacted_undoes_no_later_roster` in tests/operate/proposals.rs shows it. The tester's script passed.
