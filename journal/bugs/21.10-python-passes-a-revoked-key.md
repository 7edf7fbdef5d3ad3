# 21.10: Beside a node that knows of a revocation, `verify_batch` passes the key where `verify` fails

The fifth tester of the operator's tools, a model, found it. Its grade is Wrong. The fixes of [9.22](9.22-export-on-a-full-disk-gives-a-revoked-key.md) and [4.1](4.1-cut-venue-file.md) did not reach the Python library.

## The promise

docs/client-api.md says that `verify` and `verify_batch` both go by the rosters that a node has heard of, if its `node.toml` lies beside the venue file, and that a replaced key fails.

## How it shows

In each case the node runs on the roster that revoked a key, `evencast verify` exits with 1, and `verify_batch` returns that key's orders as evidence that holds.

- The node's disk was full when the roster came, so it could not keep it.
- Its venue file has been restored from before the venue had signers. Its `rosters.toml` has the revocation.
- The venue has no signers, and the file has been restored from before the revocation. The node's `members` has the ended key.

## The cause

`read_keys` in the Python library reads the roster in a way of its own. It does not ask the running node for its number, returns at once for a file with no signers, and never reads `members`. By reading, it also passes over
kept rosters of another founding, where `verify` fails.

## The fix

`verify_batch` now makes the three checks that `verify` makes beside a node. It asks the running node for its roster's number, and fails on the node's own venue file if that is of another founding than the kept rosters,
or lists a key that `members` has ended.

`test_an_old_file_passes_no_key_that_the_node_beside_it_knows_to_have_ended` in clients/python/tests shows it. The tester's script passed in all three forms.
