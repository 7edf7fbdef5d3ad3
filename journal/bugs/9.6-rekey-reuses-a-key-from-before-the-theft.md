# 9.6: After a revocation, `venue rekey` asks for a key that lay beside the stolen one

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `venue rekey` "makes the new key", and that a revocation shuts a thief out.

## How it shows

A member runs `venue rekey`, and its files are stolen before the signers enact that. They revoke its key instead, and it installs the new one. When it
next runs `venue rekey`, at any later time, the request names the key from the first run, which the thief holds. Nothing says so, `review` exits with
0, and the member vouches for the request if it is asked. Enacting it gives the thief the member's seat again.

## The cause

`Rekeying::begin` in src/commands/operate/rekey.rs reuses any `node.key.next` that exists. Nothing ties that file to the key that it was made to
follow, and a revocation leaves it in place.

## The fix

The waiting key's file is named after the key that it is to follow, as in `node.key.after-1a2b3c4d`. After a revocation that name is never looked for.

The test is `a_key_that_waited_beside_a_stolen_one_is_never_asked_for` in `tests/operate/files.rs`.
