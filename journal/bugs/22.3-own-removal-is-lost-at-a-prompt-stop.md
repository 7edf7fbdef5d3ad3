# 22.3: A removal that is submitted at the leaver's running node is lost if that stops at once

The sixth tester of the operator's tools, a model, found it. Its grade is Hole. It is what the fix of 21.7 leaves, and no regression.

## The promise

`venue submit` says that "a node that reads this file passes it on". docs/rosters.md warns only of a node that is stopped at the time.

## How it shows

A member that leaves submits its own removal beside its running node, and stops that within about a second, as a script does. `submit` exits with 0. The node never starts again, since its file has no member with its key,
so it writes no letter. No other node ever gets the roster, and the removed key's orders are still confirmed. The signers' lists now hold that number, so their next roster needs `--instead`. With 3 s before the stop, every node gets it.

A member's own revocation in a venue of two is lost in the same way, and `submit` exits with 0 there too. The journal of 21.7 admits that case, and the manual does not.
In a venue of four with one other member down, such a revocation had not spread after 25 s, since the poll by letter needs two of the three others.

## The cause

`submit` in src/commands/operate/signing.rs still returns before the node has read the file, since `check_can_pass_on` asks only whether it has peers. It could wait for `roster_passed_on`, as `rekey --finish` does, or refuse.

## The fix

If a roster ends the key or the address of the node beside it, `submit` waits until a peer says that it holds that roster, as `rekey --finish` does. After 20 s it fails, and says to hand the file to another member.

`a_leavers_own_removal_is_not_called_submitted_while_no_peer_has_it` and the test after it, in tests/operate/proposals.rs, show it. The tester's script passed six times of six, and once in a venue of two.
