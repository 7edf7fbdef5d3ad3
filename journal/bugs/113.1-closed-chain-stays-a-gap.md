# 113.1: A closed chain stays a gap after its holder is back

A tester, a model, found it while it tested the fix of [100.2](100.2-removed-member-keeps-a-new-disk-catching-up.md).

**How it showed.** A member was removed with an unconfirmed order, and every log but one wrapped. A node that had been away returned while that one peer was down, and rightly gave five confirmed orders up. Ten seconds after the peer was back, a subscriber that resumed at the node still got the `gap`, which breaks Retention. A restart of the node brought all five.

A script showed it in both runs. Without the unconfirmed order, the subscriber got every order.

**Cause.** This comes from reading. A replay asks peers only for a hole that a later batch in the log names (`ask_some` in crates/store/src/tail.rs). No batch follows the gap at a closed chain's end, so the subscription reports it from `closings` and nobody is asked.

## The fix

The record that closes a chain names its last batch, so a replay asks peers for that end as for any hole. The last batch becomes the chain's head when it comes, and the rest is then an ordinary gap.

**Cost.** A replay from the beginning asks too, which takes 3 s while a peer is silent. It would be told that gap, so I kept this.

**Test.** `each_replay_asks_for_the_end_of_a_closed_chain_until_a_peer_gives_it` in crates/store/src/tests/asks.rs runs in CI. The script, which failed on 475c4788, is now the case `closed_chain_stays_a_gap` in tests/cases/replays.py.
