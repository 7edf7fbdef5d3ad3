# 80.7: A subscriber gets a gap over orders that a restarting publisher holds

A tester of the core, a model, found it. It is open.

## The promise

Retention: confirmed orders are a `gap` "only if they are too old for the logs of the publisher and of the other peers that the node asks". Crashes may delay an order, but must not break that.

## How it shows

In a venue of five, one node is cut off while three peers' small logs wrap. The publisher keeps more. The node returns while the publisher is down for 8 s. In one run its subscriber got a `gap`, and 936 of 2,000 confirmed orders. The publisher could still replay all of them.

## The cause

`Search::ask` in crates/proto/src/repair/search.rs excuses every peer that is silent for four calls, which take 1.6 s, and that includes the publisher. `is_gone` then gives the hole up. [2.4](2.4-gap-despite-a-holder.md) chose that rule, but neither the promise's conditions nor the known issues state it.

## The script

`tests/open_bugs/core_finds/gap-while-the-publisher-restarts.py` shows it, and passes with `CONTROL=1`.
