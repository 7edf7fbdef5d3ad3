# 29.12: seconds after a node's clock is set back, a stalling trader's first order outlasts its timeout

The eighth clients tester, a model, found it. Its grade is Wrong. It is a regression, which the fix of 24.3 caused. It takes a stalling trader, a step of under half a second, and a delay.

## The promise

docs/client-api.md says that a node takes no order after its timeout. The README excepts only the second after a clock is set back.

## How it shows

A connected Python trader has sent nothing yet, and computes in calls of 0.7 s that hold the interpreter's lock. Its node's clock is set back by 0.4 s. The node is paused 2.8 s later, and publishes an order that it reads 0.2 s after its timeout.
The tester's script showed it for 16 orders of 16. Its control did for none of 32, and the library from before the fix of 24.3 for none of 8.
An earlier form of the script did not wait until the node had stopped, and its control failed once.

## The cause

`Ledger.handle` in clients/python/src/evencast/_ledger.py keeps its old reckoning while heartbeats are read off the beat. `Connection::handle_step_back` in crates/api/src/connection/mod.rs closes only a connection that has sent terms, so nothing corrects this one.
By reading, the Rust library does the same in a program that runs its runtime only to publish. Empty terms at the start of each connection would have the node close it too.

## The fix

The node closes such a connection at its first terms, which serves any client. [20.3](20.3-small-step-back-extends-timeouts.md) names the test. The tester's script passed.
