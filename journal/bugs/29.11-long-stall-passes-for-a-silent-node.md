# 29.11: after a stall of over 3 s, Python drops a sound connection, and a fresh order is not sent

The eighth clients tester, a model, found it. Its grade is Promise.

## The promise

The libraries reconnect after 3 s of silence, and `NotSent` means that the node could not be reached in time.

## How it shows

A Python trader spends 3.6 s in a call that holds the interpreter's lock, and then sends a cancel with a timeout of 0.1 s to a healthy node on its own host. It ends as `NotSent`.
The tester's script showed it for 8 orders of 10. After stalls of 2.2 s, all 10 were sent.

## The cause

In `Connection._fill` in clients/python/src/evencast/_connection.py, the poll ends empty, and the thread then waits for the interpreter. It next finds that 3 s have passed, and calls the node silent without looking at the socket again,
where the heartbeats lie. The pause of 0.1 s before the next connection uses up the order's timeout. One more poll, after the clock is read, would tell.

## The fix

The library reads the clock before it looks at the socket, and calls the node silent only if that look then finds nothing.

`test_a_stall_after_an_empty_poll_does_not_pass_for_the_nodes_silence` in clients/python/tests fails without the fix. The tester's script passed.
