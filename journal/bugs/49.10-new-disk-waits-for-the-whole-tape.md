# 49.10: A joiner or a new disk takes no order until it has fetched all of the tape that its peers keep

[The tape's long record](../tape-record.md), by a model, found it at 8dd40545. Its grade is Stall, and it is fixed.

**How it shows.** In a venue that had run for 15 minutes, such nodes fetched 60 to 240 blocks a second, at 400 to 900 KB/s, while 20 more were made each second. One still refused orders as `catching_up` after 145 s.
Those were debug builds on starved cores, so the figures are not the product's. But the wait grows with the tape that peers keep, which is up to 4 GiB by default.
A tape that needs such a node's vote waits as long.

**Cause.** A node starts from a checkpoint only if no peer has its next block. It could start from the latest one, and fetch the earlier blocks afterwards.

**Fix.** A node that is over 1,000 blocks behind now does that. It brought [55.1](55.1-proof-is-refused-for-a-block-that-status-counts.md), [55.4](55.4-new-disk-gives-up-blocks-that-peers-hold.md) and [55.6](55.6-newest-leapt-blocks-come-last.md). No later record has missed GoesOn.
