# 81.12: A `columns` message can be over 1 MiB, which stops a stock WebSocket client

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** After `columns`, a reader gets the same blocks, and a large block comes in parts. The manual names no limit for a frame but 1 MiB.

**How it shows.** One member publishes 100 orders of 4,000 bytes, padded with zeros, that have an expiry. A reader at another node uses Python's `websockets` with its defaults. It gets a message of 1,159,066 bytes, and closes with code 1009. Without `columns` it reads all the orders. An earlier tester had seen such a message.

**Cause.** `PART_BYTES` in `crates/api/src/tape.rs` allows for six bytes of JSON for each byte of an order. But `whole` repeats the text of an order that has conditions, which makes twelve.

**Fix.** The bytes of an order with conditions count twice towards a part.

**Test.** `test_no_columns_are_over_the_limit_of_a_stock_websocket_client` in `clients/python/tests/test_tape.py`.
