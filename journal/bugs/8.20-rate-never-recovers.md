# 8.20: after one outage, `publish --rate` stays a whole timeout behind

The second clients tester, a model, found it. Its grade is Promise.

## The promise

The promise Recovery says that once faults end, orders are confirmed again. The command waits out a restart, so that its lines are
confirmed.

## How it shows

The command reads a file with `--rate 500 --timeout 2`, and its node is down for 3 s. From then to the end of the file, every line is
published 2.00 s after it was read, in the last few milliseconds of its timeout. In a healthy venue, 6 to 8% of those lines ended `unknown`
in three runs, and a few `expired` or `not_sent`. With no outage, all are confirmed in 10 ms. By the code, a shorter outage leaves every
later line late by its length, and outages add up.

## The cause

The fix of 8.3 paces lines twice at the same rate. `Args::send` in src/commands/trade/publish.rs goes on reading lines and starting their
timeouts while the ledger is held, and `Ledger::send_waiting` in crates/client/src/publisher/ledger.rs sends them no faster than they come.
So the queue never shrinks, and its head is always the oldest line that has yet to time out.

## The fix

The first fix made `submit` wait while a backlog was leaving. That let a live producer's lines wait with no timeout, which was bug [12.2](12.2-rate-publishes-lines-past-their-timeout.md). Now only
the lines of a file wait so, since they do not go stale.

The ledger also no longer begins a spaced order in the last second of its timeout, or in the last quarter if that is less. Such a line ends as not sent or refused, and
those behind it have time for their answers. In the tester's script, all 3,779 lines that were read after the outage were confirmed.

That script also asked that the file catch up with its first schedule, and it ended 1.5 s behind. To catch up would take sending faster than `--rate` allows, or dropping
lines that are still in time. So that is the meaning of the option, and the manual says so. A live producer's lag is bounded by the timeout.

## Tests

`a_spaced_order_with_too_little_time_left_for_an_answer_is_not_sent` in crates/client, and
`a_caller_can_wait_while_a_backlog_is_leaving_but_an_order_does_not_wait_untimed` in crates/api/tests/server.
