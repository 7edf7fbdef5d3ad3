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

While spaced orders that were held up are leaving, `submit` waits, so the command reads no more lines until that backlog has gone. A line that is read
after that leaves at once. `a_spaced_order_is_not_taken_on_while_a_backlog_is_leaving` in crates/api/tests/server shows it.

The tester's script also asked that the file catch up with its first schedule. That would take sending faster than `--rate` allows, or dropping lines that
are still in time, so the file now ends later by the length of the backlog.

## What is left

A reviewer, a model, found by reading that lines which waited through a long outage still leave at the edge of their timeout, and that a live producer's lag never shrinks. So the script stays, as an expected failure.
