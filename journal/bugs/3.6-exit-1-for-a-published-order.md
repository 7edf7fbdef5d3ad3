# 3.6: `publish` exited with 1 for a published order

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

`--retry` exited with 1 while the node was restarting. A confirmed order gave 1 when standard output was full.

## The cause

Every error of the command became status 1, which also means that the order was not published.

## The fix

A retry waits for its node until its timeout, and whatever keeps it from being sent makes it unknown. An outcome that cannot be printed goes to
standard error, and the status speaks of the orders alone. The printing has its own thread, so a stalled reader holds up neither retries nor signals.

## A lead that was not followed

`publish` takes a last line with no line end for an order, so a producer that dies in the middle of a line can publish part of one. The command cannot
tell that from a file that was saved without a last line end and piped in, which works today and has a test. It is unchanged.

## Tests

`test_exit_status_1_is_never_said_of_an_order_that_may_be_published` in clients/python/tests.
