# 22.5: In a venue with no signers, `verify_batch` now fails for a trader who may not read the node's data

The sixth tester of the operator's tools, a model, found it. Its grade is Promise. It is a regression, which the fix of 21.10 caused.

## The promise

The changelog says that clients keep working, and names this new need only for `venue` commands and `verify`. docs/client-api.md says that `verify_batch` fails if it may not read the rosters that a node keeps, but a venue with no signers has none.

## How it shows

A trader's program calls `verify_batch(batch, "/etc/evencast/venue.toml")`. The shipped unit gives the data directory the mode 700. With the library from before the fix, the call returns the orders. Now it raises `NoEvidence`
for every batch, and names a `rosters.toml` that does not exist. The command `verify` has failed so since the fix of 4.1, and passed in release 0.2.0. The failure may be right, since `members` could list an ended key, but then the changelog and the manual must say so.

Each call also asks the node for its status now. While that node is paused, every call takes 5 s, where it took 5 ms. The manual does not say that it asks a node.

## The cause

`read_keys` in clients/python/src/evencast/_in_force.py no longer returns at once for a file with no signers. It calls `_running_roster` for every batch, even in such a venue, where the answer is always zero.

## The fix

With no signers, a caller who may not read the data directory goes by the venue file again, unless the running node says that it has refused that file or runs on a signed roster. Only then is the node asked in such a venue.
With signers it is always asked, as `verify` asks it, and the manual now says so.

`test_with_no_signers_a_trader_need_not_read_the_nodes_data` in clients/python/tests shows it. The tester's script passed in both forms.
