# 12.2: after brief outages, `publish --rate` publishes a live producer's lines long past their timeout

The third clients tester, a model, found it. Its grade is Wrong. It came with the fix of 8.20.

## The promise

docs/client-api.md says that a node "takes no order after its timeout, however long the order was held up on its way, so shorten the timeout
for orders that go stale". `evencast publish --help` gives the same advice.

## How it shows

A producer writes 180 quotes a second to `publish --rate 200 --timeout 2`, so it never exceeds the rate. The node restarts three times, and is
down for 1 s each time. Then 1,617 of 2,752 quotes were published over 2.5 s after they were written, and up to 3.7 s. All were told
`confirmed`. With four restarts and 190 quotes a second, the oldest was 5.5 s, and each outage adds its length. Without `--rate`, none was
older than 1.5 s.

## The cause

`Publisher::submit` in crates/client/src/publisher/mod.rs waits for `has_backlog` to clear, and only then reads the clock for the order's
timeout. Meanwhile `Args::send` in src/commands/trade/publish.rs takes no line, so lines wait with no timeout in the channel of `Args::orders`,
which holds 1,024, and in the pipe. They then leave at the rate, so that queue shrinks only by what the producer leaves spare.

By the code before that fix, each line of a producer that kept to the rate began its timeout as it came, so the lag could not pass the timeout. A Rust
program that uses `with_spacing` has the same fault, since the wait inside `submit` does not count.

## The fix

`submit` no longer waits, so a timeout begins when it is called. The command waits for the backlog by itself, and only if its input is a file. In the tester's script, none of 2,355
quotes was then past its timeout, and the oldest was 1.5 s old. The cost is that a file which comes through a pipe loses lines once its outages add up to most of the timeout. They are told as not sent.

`a_caller_can_wait_while_a_backlog_is_leaving_but_an_order_does_not_wait_untimed` in crates/api/tests/server shows it.
