# 183.2: Any member could make every bookmark too large to resume

A model found it in a review of 0.5.0, and showed it on real daemons. One member published 450,000 orders with a hole after each turn. An honest subscriber's saved state reached 82 MiB, and no node would take it.

A firm could have 65,536 writers in a cursor, each with 131,072 runs. Its abandoned orders and superseded copies lasted too.

Each firm now has [one small budget](../bounded-cursors.md), in Rust and Python. The node holds each part of a bookmark to a size, by halving what the largest holders have.

`a_firm_past_its_budget_loses_only_its_own_holes_and_writers` fails without the fix, in both libraries.
