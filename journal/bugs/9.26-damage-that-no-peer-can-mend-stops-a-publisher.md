# 9.26: Damage that spans a confirmed and an unconfirmed batch stops their publisher for good

The second tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

docs/log-format.md says that a node gives up on a damaged batch when two thirds of its peers answer without it after 90 s. docs/guarantees.md says
that every node takes orders again once the faults end, and that a confirmed order reaches every subscriber.

## How it shows

A node accepts three orders while its peers are away, and stops. Its last confirmed batch and its first unconfirmed one, which lie side by side, are
damaged. With every node running again, it refuses orders as `catching_up`, and was still doing so after four minutes. Its subscribers wait at the
damage, and never get the confirmed order that all peers hold. No peer gets the two sound accepted orders.

`tests/open_bugs/operator_finds/damage-that-no-peer-can-mend-stops-a-publisher.py` shows it.

## The cause

The last batch of the hole is one that no peer has, but the hole begins below their heads. `Server::send_slice` in crates/proto/src/repair/serve.rs
answers a `FetchBack` from its own head if that is lower, so each peer sends batches. `Mender::take` in crates/proto/src/repair/mend.rs refuses them,
as they are not the next that it needs. `Mender::handle_fetched` counts an answer as empty only if `sent == after`, so `is_hopeless` never holds. It does not show once a checkpoint holds the unconfirmed batch.
By reading, `give_up` would write off the
whole hole, with the confirmed batches in it.
