# 209.7: Time-based UUIDs slow a node for 160 s after each start

A tester, a model, found it. It was new in 0.5.0.

**How it showed.** A trader's ids had the same last eight bytes, as UUIDs of versions 1 and 6 have. After a clean restart at 20,000 orders/s, the median wait for a confirmation rose from 0.07 s to 5 to 7 s, and other members' orders reached the node's subscribers 15 ms late.

**Cause.** The ids from before a start are kept by **family**, which is their low half, and a family's chunks were searched slot by slot. That assumed that a new order is of a later family, as only the libraries' ids are. Each new order was compared with 131,072 others, on the core thread.

**The fix.** A chunk is sorted once it is full, so a search takes 12 steps in each of at most 32 chunks. That alone carried the flow, but left others' orders 7 ms late where the control had 1 ms, in a debug build on a busy host. So each chunk also has a filter, which spares seven searches in eight. The delay was then 3 and 4 ms in two runs, and 3 ms in the control. Only the last chunk is still searched whole, if its filter passes. We did not go by the libraries' tag, which any token can copy, and which would have left their own retries slow. One index for all ids would have chains of about 100 at 350,000 orders/s.

**What it costs.** Such an id takes 13 bytes where it took 10, and a start sorts each 4,096 of them.

**The test** is `a_new_time_based_uuid_is_compared_with_few_of_its_family`.
