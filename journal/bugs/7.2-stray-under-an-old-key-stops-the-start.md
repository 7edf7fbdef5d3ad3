# 7.2: With a new key and a new disk, one witness's stray keeps a node from starting (open)

Found by the core tester, a model. Its grade is Stuck, and it is open.

## The promise

docs/guarantees.md says that starting with a new key and a new disk takes two thirds of the witnesses answering truly, and a third of them retaining
the old key's closing (D15, S9).

## How it shows

In a venue of five, node 5 is down. Node 1's last order reaches only node 2, and its host is then lost, so it gets a new key and a new disk. Three of
its four witnesses answer, and all three hold its last confirmed order. It still refuses orders as `catching_up` for as long as node 5 stays down (60
s were tried), while it says `caught_up`. With the same key it starts in a second.

`a_new_key_on_a_new_disk_starts_though_one_witness_holds_a_stray_and_another_is_down` in `crates/proto/tests/venue/stalemates.rs` shows it.

## The cause

Too few witnesses hold the stray for `Inquiry::conclude` in crates/proto/src/confirm/inquiry.rs to name it as the closing, so node 1 cannot fetch it.
But `Witness::attests` in confirm/witnesses.rs does not count a witness whose head is past the node's, and `off_the_largest_branch` counts none of the
holders of a single branch. So `Witnesses::finish_recovery` never has a quorum, whenever the holders are under a third, and the holders and the silent
witnesses are together over a third.

## Why it stays open

No rule is safe here. Of four witnesses, A and B hold nothing more, H offers one more order under the ended key, and C is silent. One witness may be false, and the node cannot tell these two cases apart:

- A is false. It confirmed the order together with H and C, and now denies it. To pass over the order would lose a confirmed one.
- H is false, and has the stolen key. To take the order would publish a forgery under the new holder's chain.

With its old key or its old disk the node can check the order itself, and so it starts. Without either, it has to wait until C is back or is removed. The conditions in docs/guarantees.md now say so.

Both ways were then tried in code, against tests of those two cases in the same file.

| Attempt | The node starts | What broke |
|---|---|---|
| Believe one witness about the closing of the node's own chain | Yes | It built on the forged order. |
| Count the holder towards the quorum, and pass over its order | Yes | It passed over the confirmed order. |

The two tests stay, to guard against either.

A simulated campaign with withholding met a relative of this in one seed of 22. In a venue of four, the one colluder of three witnesses named a closing and withheld its batches, so the new holder never started. That is outside the conditions.
None of 66 seeds with ten members broke a promise.

**Since [the tape decides](../one-answer.md).** The stray no longer matters, and a node that is no clerk starts. A clerk still waited, for another reason: its revoked seat and the clerk that is down were two faults. `a_clerks_new_key_starts_though_another_of_five_clerks_is_down` showed that.

## Five or six clerks

We then argued that the three who run could be no quorum, since two sets of three among five seats can share just one. That was wrong. The revoked seat is in no such set, so they are three of four, and share two seats with each other and with any four of the five.

So the rest of a committee now go on without as many of their own as may be false, as long as they are over twice that many. They do so only once the tape has stood still for 2.5 s and that clerk is silent, and [never while a member runs 0.4.0](107.3-short-handed-clerks-stop-an-upgrade.md), which refuses such certificates.

`five_or_six_clerks_go_on_when_one_key_is_revoked_while_another_clerk_is_down` in `testbed/clerks` shows it, and the test above is turned round. `any_two_quorums_under_any_two_rosters_share_a_third_of_the_seats` tries the rule for up to ten seats.

## State

It is fixed for five and six clerks. No fix is possible for four. The two that run cannot tell this from a partition in which one of them is false, and has made blocks with the silent clerk and the old key's holder. The same goes for seven with two down, and so on. `so_do_four` is expected to fail.
