# 90.4: A start waited 30 s for unconfirmed orders that nobody could give it

A model that was tracing [49.8](49.8-two-simulated-seeds-break-old-promises.md) found it in three simulated seeds of 1,300. Its grade is Stuck.

**How it showed.** A publisher lost its disk after a long stop of the tape. Two peers still had the end of its unconfirmed orders, and had retired their start. Every node that started then refused orders for about 30 s, and so did the publisher, whose opening would have ended that.

**Cause.** A start waits 30 s at a range that peers have retired, so that its search can end in a gap. But only a final range can become one.

**Fix.** Any other range gets the usual 10 s. Seeds 9020257, 9020888 and 9021222 then kept Recovery.

**Test.** `a_new_disk_does_not_wait_long_for_unconfirmed_orders_whose_start_has_been_retired` in `crates/proto/tests/venue/holders.rs` failed without the fix.

## State

It is fixed.
