# 30.4: At a node that the roster has moved, `/health` gives 200 while `status` exits with 3

The seventh tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/running-a-node.md says that `/health` gives "200 when `status` would exit with 0, and otherwise 503".

## How it shows

The roster moves a running node. `status` exits with 3, and says to restart it at the new address, but `/health` gives 200. That ends once the node is cut off. If it binds every address of its host, as it does behind
a translator, and the new one reaches it too, the two differed in 14 and in 15 of 15 readings, a second apart.

## The cause

`troubles` in src/commands/operate/status.rs counts `moved_to`, which is no part of the `Health` by which the API answers `/health`.

## The fix

The node tells its API when the roster has moved it, and `/health` then gives 503. The body is still the node's health, which has no field for this.

`health_is_good_only_while_the_core_is_well_and_answering` in crates/api/tests/server has the case. The tester's script passed, with no difference in 15 readings.
