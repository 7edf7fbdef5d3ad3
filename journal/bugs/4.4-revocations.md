# 4.4 A revocation exited with 0 and revoked nothing (a limit)

**Found by** the testers of the operator's tools and of disks, both models.

**How it showed.** There were four ways. `propose revoke` with the member's own second key only recorded a rotation. `propose from` dropped an open revocation. A
revocation that was submitted at the revoked member's stopped node never spread. `posts revoke` was not synced.

**Cause.** `propose revoke` went through a difference of rosters that passes over every key which a member has or had. `propose from` compared its file with the
wrong roster. Rosters travel in sessions, which peers do not open with an unknown key. And there were two ways to replace a file, one of them unsynced.

**Fix.** `propose revoke` now adds its change directly, so a key that the member has or had is refused by name. `venue revoke` refuses one too.
`propose from` is mended in [9.4](9.4-propose-from-drops-an-open-change.md), and a proposal that another roster has overtaken is no longer overwritten. `submit` refuses a
roster that changes the key or address of a node which has no peers, and says where to run it. There is one way to replace a file, and it syncs. In a venue
with no signers, a node refuses an older file that brings a revoked key back.

I considered letting rosters travel outside sessions, so that any member could submit. That would let strangers spend a node's time on signatures, which
[an earlier change](../rekey-by-request.md) had just ended.

**What is left.** Orders that witnesses took from a thief before the revocation still stand, and no rule can withdraw them. Take two histories.

1. A member publishes an order, which is confirmed. It then loses its disk and its key, and the signers revoke that key. The promise Confirmed says in so many words that the order stands.
2. A thief with a copy of the key publishes the same order from the same address, while the member is down. The signers revoke the key.

Every other node has received the same datagrams and the same rosters in both, so it does the same in both. To withdraw the order in the second is to withdraw it in the first.
Nor does it help if the revocation names the place where the theft began. Nobody can check that claim, so a member who regrets a confirmed order could report a theft, and take back an order on which
others have traded. What can be known is told: `key_replaced` marks where the new holder begins, and `verify` exits with 3 for the old key's batches.

**Tests.** `tests/operate/proposals.rs`, `a_stopped_node_is_not_left_alone_with_the_roster_that_changes_its_key` in `tests/operate/files.rs`, and
`an_older_file_does_not_bring_a_revoked_key_back` in `crates/config/tests/in_force.rs`. The sync was checked with strace, and has no test.
`a_revocation_withdraws_what_a_thief_had_published` in `crates/proto/tests/venue/old_rosters.rs` shows the open part.

## State

No fix is possible. Another model checked the two histories against the tape. They still give every node the same bytes, since the clerks sign the same block in both. The signers can give up a thief's blocks by restarting the tape, but only with everybody else's orders in them.
