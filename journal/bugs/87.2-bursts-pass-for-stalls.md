# 87.2: Bursts in a publisher's uplink pass for stalls, and pay for good under `fair`

The fixer of the pulsed uplink, a model, found it in the simulator.

## How it showed
A neighbour put a burst of 30 ms into the uplink every 400 ms. It read 86 orders of a minute's 1,270 up to 30 ms early, and the publisher said `fair` for all of them if it was listed, and for 81 if not.

## The cause
A queue was believed only if its depth recurred, or five checks in sixteen met it. A burst drains, so no two checks meet the same depth. A quiet publisher also checked only once a second, and in an open venue only when a round trip had moved.

## The fix
Checks count how often a queue begins, with a second router as witness. [pulses.md](../pulses.md) has the rule, its figures and its costs.

## Tests
The first four in testbed/sim/tests/own_uplink.rs.

## State
Fixed.
