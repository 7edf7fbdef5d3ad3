# 3.6: `publish` exited with 1 for a published order

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

`--retry` exited with 1 while the node was restarting. A confirmed order gave 1 when standard output was full.

## The cause

Every error of the command became status 1, which also means that the order was not published.

## The fix

A retry waits for its node until its timeout, and whatever keeps it from being sent makes it unknown. An outcome that cannot be printed goes to
standard error, and the status speaks of the orders alone. The printing has its own thread, so a stalled reader holds up neither retries nor signals.

## A last line that was cut short

`publish` also took a last line with no line end for an order, so a producer that died in the middle of `buy 100` could publish `buy 1`. The command cannot learn how the
writer of its pipe ended. So it now sends such a line only if standard input is a regular file, which editors often save without a last line end. Otherwise it names the line and
the two ways to send it, and exits with 1.

That costs `printf buy | evencast publish`, and `cat FILE |` for a file with no last line end. Refusing such a file under `< FILE` too would also catch a copy that broke off,
but it would reject far more whole files than cut ones.

## Tests

`test_exit_status_1_is_never_said_of_an_order_that_may_be_published` and `test_a_last_line_with_no_end_is_an_order_only_in_a_file`, in clients/python/tests.
