# 9.10: `venue rekey --finish` takes the node's own post for a peer

The tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

CHANGELOG.md says that `venue rekey --finish` waits until a peer has the new roster, and docs/rosters.md that a change of key stops trading for no
longer than a restart.

## How it shows

A member with a post submits the roster with its second key while it cannot reach its peers. `rekey --finish` succeeds at once, overwrites the old
key, and says to restart the node. After the restart no peer knows its key, so it can never pass the roster on: once the network is whole, it stays
out, and its peers stay one roster behind, until somebody hands them the file. With no post, the command waits and then refuses.

## The cause

`Gossip::handle_note` in crates/roster/src/gossip/mod.rs sets `passed_on` for a `Have` from any sender. A post's notes come in the same way, under an
id that is no member's, and a post passes rosters to nobody but its owners. `await_peers` in src/commands/operate/rekey.rs believes that number.

## The fix

Only a member's word counts towards `passed_on`.

The test is `a_roster_is_passed_on_only_once_a_member_holds_it` in the roster crate.
