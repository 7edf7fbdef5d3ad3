# 8.3: `publish --rate` sends all that waited at once, and loses it to `over_rate`

The clients tester, a model, found it. Its grade is Promise.

## The promise

`evencast publish --help` says that `--rate` sends "at most this many lines a second", and docs/client-api.md says that the command waits
out `cut_off`.

## How it shows

The venue allows 200 orders a second, and the command runs with `--rate 100`. Its node is cut off for 4 s. When the node is back, every line
that waited goes out in one round. The node takes 50 of them and refuses the rest as `over_rate`, which is final: 353 of 800 lines were
never published. With no cut, all 800 are confirmed.

## The cause

`Args::send` in src/commands/trade/publish.rs paces lines as they enter the ledger, and goes on while the ledger is held.
`Ledger::send_waiting` in crates/client/src/publisher/ledger.rs then sends up to 1,024 at once. A lost connection gathers lines in the same
way.

## The fix

The ledger keeps the spacing too, as it sends. `spaced_orders_that_were_held_up_do_not_go_out_in_a_burst` in crates/client shows it.
