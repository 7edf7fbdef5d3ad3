# 9.26: Damage that spans a confirmed and an unconfirmed batch stops their publisher for good

The second tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

docs/log-format.md says that a node gives up on a damaged batch when two thirds of its peers answer without it after 90 s. docs/guarantees.md says
that every node takes orders again once the faults end, and that a confirmed order reaches every subscriber.

## How it showed

A node accepts three orders while its peers are away, and stops. Its last confirmed batch and its first unconfirmed one, which lie side by side, are
damaged. With every node running again, it refuses orders as `catching_up`, and was still doing so after four minutes. Its subscribers wait at the
damage, and never get the confirmed order that all peers hold. No peer gets the two sound accepted orders.

## The cause

The last batch of the hole is one that no peer has, but the hole begins below their heads. `Server::send_slice` in crates/proto/src/repair/serve.rs
answers a `FetchBack` from its own head if that is lower, so each peer sends batches. `Mender::take` in crates/proto/src/repair/mend.rs refuses them,
as they are not the next that it needs. `Mender::handle_fetched` counts an answer as empty only if `sent == after`, so `is_hopeless` never holds. It does not show once a checkpoint holds the unconfirmed batch.
By reading, `give_up` would write off the
whole hole, with the confirmed batches in it.

## The fix

Any answer that does not bring the next batch counts as empty. If every peer that is asked says that its chain ends before that batch, the node gives it up after 5 s, and not 90.
It gives up only what lies above the peers' head, and fetches the rest, so that it still learns the ids of its confirmed orders. No hash leads to that head, so over a third of
the peers must give the same batch.

`only_the_part_of_a_hole_that_no_peer_ever_had_is_given_up` in `crates/proto/tests/venue/disks.rs` shows it, with
`what_peers_have_of_a_hole_is_mended_though_its_last_batch_is_lost` in `crates/store/src/tests/damage.rs`.
