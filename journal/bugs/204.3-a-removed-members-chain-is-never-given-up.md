# 204.3: A node never catches up, if its peer has more of a removed member's orders but not the last

A model found it on real daemons, while it repeated [204.1](204.1-a-removal-does-not-wait-for-the-log.md). It breaks Recovery, and Agreement, since one node's subscribers get confirmed orders that another's never do.

**How it showed.** The old members of that venue died while the two new ones were fetching from them, and the signers removed them. The new member with more orders gave up the rest within seconds, and told subscribers of a `gap`. The other still said "catching up" after 120 s. It fetched none of the orders that its peer had. Its subscribers got the first 116 to 239 of 3,000 confirmed orders and then `live`, with no `gap`. It does take orders, and a restart cured it in two runs of two.

It showed in 2 of 2 runs of the script, which stops one new member for a few seconds so that it has less. Without that it showed in 1 of 3. It also followed each time that 204.1 showed, and in two runs of a draft of [204.2](204.2-a-short-partition-lets-a-removal-through.md). The control, in which the old members die later, passed.

**The cause, by reading.** A removed member's batches are proved only by a walk back from the tape's last one, which nobody has. `Search::is_gone`, in crates/proto/src/repair/search.rs, gives a hole up only if most of those asked are `lacking`. The peer keeps some of the hole, so it is not. `handle_lack` would change that, but is not called for an empty answer. A holder that has failed to give anything does not count as lacking either.

**Elsewhere.** Retention alone did not cause it. Members that were away for longer than the others' logs, while a publisher was removed or revoked, caught up in one run each. After the removal their peers still had that publisher's last batch.

**The real cause** was one step earlier. A node that gave up a closed chain's end moved its head there, but not the end that it names to peers. Its answers therefore still ended at its last batch, as if it had yet to come so far, and only a restart put that right. My first test took the last batches out of the peers' logs, and passed without any fix, because those peers had named the end.

**The fix.** `skip_closed_end` names the end too. The place is final, so no embargo applies.

**The test** is `a_closed_chain_whose_end_a_peer_has_passed_over_ends_in_a_gap`, which failed without the fix. [The script](../../tests/record/removed_members_end.py) takes over three minutes.
