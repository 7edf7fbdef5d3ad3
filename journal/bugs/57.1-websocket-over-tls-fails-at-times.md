# 57.1: a stock WebSocket client sometimes could not connect over TLS

The author of the TLS listener, a model, found it when one of 20 runs of a new test failed. No order was lost.

**How it showed.** Python's threaded `websockets` client got no answer to its request in 25 of 1,500 connections on a busy machine. Plain HTTP over the same TLS never failed in 1,500.

**Cause.** That client reads and writes one OpenSSL session from two threads. A TLS 1.3 server sends its session tickets just as the client writes its request, so the two met.

**Fix.** The API sends no tickets. After that, none of 3,000 connections failed. A client that reconnects now makes a full handshake, which takes no more round trips.

**Test.** `test_a_websocket_client_that_reads_on_another_thread_always_gets_in`, which fails without the fix.
