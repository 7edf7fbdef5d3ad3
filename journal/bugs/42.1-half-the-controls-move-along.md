# 42.1: An address that moves with half of its subnet's spare ones is not seen

The author of [watchers](../watchers.md), a model, found it by reading. It is fixed, and 0.3.0's ballots should have caught it.

## How it shows

A member has its address routed out of a far listed subnet, along with about half of the unused addresses around the gateway. It keeps the far subnet's credit. That needs its provider, so it is no part of `host-only`.

## The cause

To one watcher, controls that are split between two routers look like ECMP that hashes addresses. ECMP would split them differently for each watcher, and a move splits them alike. Watchers did not compare which controls went along.

## The fix

A watcher tells the others which of eight controls met the member's router. If over a third name the same ones, the member is astray. [Landing the watchers](../landing-the-watchers.md#half-of-the-controls) has the options.
`an_address_that_moves_with_half_of_its_controls_is_credited_nothing` in tests/attacks holds it. Without the fix, each of its six movers keeps a credit of 144 ms.
