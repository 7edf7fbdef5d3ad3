# 8.7: `subscribe --cursor` does not save its cursor when it ends with an error

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says that the command saves "the whole form when it stops", so that only a crash can repeat orders. The promise Once says
that no subscriber is shown an order twice, however often it resumes.

## How it shows

The operator changes the node's credential and restarts the node. The command is turned away, prints what it has, and exits with 1. Run
again with the new credential, it prints the orders since its last heartbeat a second time: about 390 orders in three changes, at 400 orders
a second. If SIGTERM stops it instead, none is repeated. It also keeps only the brief cursor.

## The cause

`Args::run` in src/commands/trade/subscribe.rs returns at `outcome?` before it flushes and saves. The writer then flushes as it is dropped.
Every final error of the subscriber takes that way.

## The fix

The thread that keeps the cursor saves it however the printing ends. `test_a_subscriber_that_is_turned_away_saves_its_whole_cursor` shows it.
