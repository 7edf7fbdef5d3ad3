# 80.3: One datagram from anybody stops a running venue of one for 30 s

A tester of the core, a model, found it. It is open.

## The promise

Orders are confirmed while a quorum of the clerks runs. `catching_up` means that the node has just started, or is fetching what it missed.

## How it shows

A signed venue of one is running, and has confirmed an order. A datagram of 64 bytes arrives, whose header names member 9 and whose rest is zeros. The node refuses every order as `catching_up` for 30 s. The sender needs no key.

## The cause

`RosterCheck::handle_sender` in crates/proto/src/repair/roster_check.rs believes the sender's id in a datagram that does not open. `listens` stays true for as long as a signed roster has one member, and `Core::refusal` asks `hears_strangers` even after the start. [2.2](2.2-founding-roster.md) admits only that a stranger can prolong a venue's first start.

## The script

`tests/open_bugs/core_finds/stray-datagram-stops-a-venue-of-one.py` shows it, and passes with `CONTROL=1`.
