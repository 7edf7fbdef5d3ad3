# Signals in the Python client

A signal's handler runs on the main thread, in the middle of whatever that is doing. It may raise, or call the library again. CPython runs it only as
a function begins, at the end of a loop's turn, and after a call of a built-in.

## The publisher
A caller appends to a queue, and waits at a lock that is never held across any Python code. The publisher's own thread does everything else, and no
handler runs there. So a handler can publish and close as any other code can.

A lock that refused to be entered twice would have been quicker, but a handler's "cancel all" would then raise. Blocking signals around the write does
not work, because another thread takes the signal and the handler still runs.

`submit` waits until the thread has written the order. If it returned at once, a caller that went on computing would keep the interpreter for up to 5
ms, and the order would wait that long.

These were measured twice each, against three real nodes on a busy machine:

| | Before | After |
|---|---|---|
| One `submit`, median | 50 and 56 us | 146 and 160 us |
| Orders a second from one thread, in a burst | 50,000 and 97,000 | 11,000 and 12,000 |
| Reading one order of a replay | 3.7 and 3.8 us | 3.0 and 4.7 us |

## The subscriber
A thread would delay every order, so the subscriber instead leaves no place at which an exception could lose anything. One operation both reads bytes
and stores them. An event stays in the queue until the cursor has passed it, and from there to the `return` there is no call and no loop. A write that
is interrupted ends the connection, which is then made again from the cursor.

That rests on where CPython runs handlers. test_interruptions.py raises at every call and every return of a built-in in turn, and demands the same
events each time.
