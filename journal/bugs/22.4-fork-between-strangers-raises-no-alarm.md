# 22.4: A fork raises no alarm if one side holds the change of its own address

The sixth tester of the operator's tools, a model, found it. Its grade is Promise. It is no regression.

## The promise

docs/rosters.md says that a node raises `roster_alarm` once it meets a node that has the other roster of a number, however many rosters have followed, and that a member whose key or address has changed offers its rosters outside any session.

## How it shows

The signers sign a roster 2 that moves member 1, which only that member's node gets. They then sign another roster 2 with `--instead`, which the other three get. Node 1 has no session with them, and writes a letter each second.
No node raises the alarm in 20 s, whether node 1 is at roster 2 or has gone on to 3. A venue of four that is split two and two in this way takes no orders, and shows no alarm either. If the rosters differ only in the seed, the alarm comes.
By reading, a change of key goes the same way.

## The cause

`Letters::handle_letter` in crates/roster/src/gossip/letters.rs passes over an offer whose number is not higher, whatever its digest. For a higher one, `Recall::handle_rosters` gives up at `Refusal::Detached`, where `Gossip::consider`
steps back to the roster at which the chains part.

## The fix

An offer by letter is now followed whenever its roster is not in the receiver's chain, and the fetch steps back to where the two part, as it does in a session.

`a_letter_proves_a_fork_however_far_each_side_has_gone_on` in crates/roster/tests/rosters/letters.rs shows it. The tester's script passed in both forms.
