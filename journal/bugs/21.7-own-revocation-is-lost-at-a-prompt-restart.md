# 21.7: A revocation that is submitted at the victim's running node is lost if that restarts at once

The fifth tester of the operator's tools, a model, found it. Its grade is Hole. It is a way round the fix of [4.4](4.4-revocations.md).

## The promise

`venue submit` says that "a node that reads this file passes it on", and the fix of 4.4 is that a revocation which exits with 0 revokes. docs/rosters.md does say to submit a revocation at another member, but
`submit` refuses it only beside a node that has no peers.

## How it shows

A member submits its own revocation beside its running node, puts the new key in place, and restarts the node within about a second, as one command line or a script does. `submit` exits with 0. No other
node ever gets the roster. The member is cut off, and the stolen key's orders are still confirmed. With 3 s before the restart, every node gets it.

## The cause

`check_can_pass_on` in src/commands/operate/signing.rs asks only whether the node has peers now. `submit` then returns before the node has even read the file, which takes two rounds of its chores.
`rekey --finish` waits for `roster_passed_on`, and `submit` does not. By reading, a member's own move goes the same way.

## The fix

The cause was that a node under a new key could tell nobody. It now offers its rosters [by letter](../letters.md), which needs no session, so they spread whenever it runs again. Since [22.3](22.3-own-removal-is-lost-at-a-prompt-stop.md),
`submit` also waits until a peer has the roster.

`a_member_that_alone_holds_its_own_revocation_passes_it_on` in crates/roster/tests/rosters/letters.rs shows it. The tester's script passed.
