# 49.6: A venue with one clerk loses final orders with that one disk

[The tape's long record](../tape-record.md), by a model, found it. Its grade is Loss, and it is open.

**How it shows.** One of four members is the clerk. It makes four blocks that reach nobody else, and loses its disk. It then makes them again differently. Once the tape alone confirmed orders, that abandoned 20 confirmed ones. Witnesses bore the same fault.

**Cause.** A lone clerk is a quorum, so its block is final while it is on one disk. Its own node could wait for one other member to store the block before it shows or confirms anything. A mend that makes only the confirmation wait still lets its own readers see such a block.

Since e89694fe, joiners fill a committee up to four unless the roster names the clerks. So it now takes a roster that names only one.

**Test.** tests/open_bugs/core_finds/lone-clerks-disk-takes-final-orders.py shows it on real daemons.
