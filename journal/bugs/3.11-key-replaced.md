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

A node of a signed venue that starts with a log and no rosters.toml now opens no subscription until it has caught up.

## What is left

If that node is restarted again before it has caught up, it has a rosters.toml once more, and does not wait.

## Tests

`a_node_that_may_lack_rosters_starts_no_subscription_until_it_has_caught_up`, and holders.rs, in crates/api/tests/server.
