# 9.6: After a revocation, `venue rekey` asks for a key that lay beside the stolen one

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `venue rekey` "makes the new key", and that a revocation shuts a thief out.

## How it shows

A member runs `venue rekey`, and its files are stolen before the signers enact that. They revoke its key instead, and it installs the new one. When it
next runs `venue rekey`, at any later time, the request names the key from the first run, which the thief holds. Nothing says so, `review` exits with
0, and the member vouches for the request if it is asked. Enacting it gives the thief the member's seat again.

`tests/open_bugs/operator_finds/rekey-reuses-a-key-from-before-the-theft.py` shows it.

## The cause

`Rekeying::begin` in src/commands/operate/rekey.rs reuses any `node.key.next` that exists. Nothing ties that file to the key that it was made to
follow, and a revocation leaves it in place.
