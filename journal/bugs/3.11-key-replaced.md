# 3.11: `key_replaced` was left out, early or doubled

The testers of release 0.2.0's clients and storage, who were models, found it.

## How it showed

A node that had just started, or whose rosters.toml had been deleted, gave a new holder's orders unannounced. The event came too soon at a late node,
and again after a reconnection. `equivocated` was told after a new key had lifted the bar.

## The cause

The event is worked out from the roster in force, and the API served the log before it had that roster. It remembered what it had told for one
connection only.

## The fix

Release 0.3.0 had mended all but the deleted file. It also made a bar last for life, so `equivocated` stays true, and that script's set-up can no
longer be reached.

At first, a node that started with a log and no rosters.toml opened no subscription until it had caught up. But it wrote the file again at once, so a second restart
ended the wait, and an old copy of the file never began one.

The node now asks the log instead. Holders follow each other along a chain, so it checks the last batch of each against every key that its rosters have listed for that
member. If one fails, subscriptions wait until the node has caught up. That costs a node with signers one signature check for each publisher at a start.

## Tests

`at_every_start_on_a_roster_that_lacks_a_holder_subscriptions_wait_until_the_node_has_caught_up`, and the rest of holders.rs, in crates/api/tests/server.
