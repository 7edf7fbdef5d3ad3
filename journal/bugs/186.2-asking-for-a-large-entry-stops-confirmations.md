# 186.2: A member that asks for a large entry stops a node's confirmations

A model found it by reading, and showed it on unchanged daemons with [one false member](../checking-the-cores-guards.md). It breaks "Colluders cannot make an honest peer late, or stop it".

**How it showed.** A member that is no clerk published for 3 s within its rate, behind one batch that its firewall held back. That made an entry of 34 to 46 MB. It then asked an honest member for the start of that entry 300 times a second, in about 20 bytes each. In three runs of three, 197 or 198 of 200 orders at that member were refused or not confirmed in 20 to 40 s, and its tape's thread took nearly a whole core. Two controls asked from the second piece, and the longest confirmation took 0.24 s. Asking all four clerks stopped confirmations at a node that was not asked, in one run, where the clerks shared three cores. An entry of 6 MB took 60% of the thread, and delayed no order by over 0.6 s.

**Cause.** `Reader::part` (crates/replica/src/archive/reader.rs) reads and checks the whole record whenever its first part is asked for. `Feeder::handle_ask` charges only for the 64 pieces that it sends, so it allows about 180 such reads a second, on the thread that also confirms orders and answers for the time. Up to 8,192 notes then wait for that thread, and honest ones are dropped. The entry serves until retention takes it, and an outage of the clerks makes such entries with no colluder.

**Elsewhere, by reading.** A roll call's question decodes a whole entry that has no brief, for the price of one piece. A checkpoint is read whole for its first part too. All peers share one scan of an old file in 100 ms, and a request that is turned away there is free, so one member can take nearly every scan from a node that fills a hole.

**Fix.** The asker checks what it gets, so reading the whole record only keeps a peer from being given the same damage until the scrubber comes by. All peers together may now cause 50 MB of such reads a second. Beyond that, a record of over one window goes out unchecked. The asker also pays for each 16 KiB that is read as for a piece, which covers a roll call's question. A peer that has had a scan waits five times as long for the next if another was turned away meanwhile.

Charging alone came first. It left about five reads a second by arithmetic, and emptied the pool that honest peers share. Remembering checked records would fail to an asker with many large entries to choose from. A checkpoint was not in fact read whole, since all of its record counts as bare.

**What is left.** The notes that wait for the tape's thread have one bound for all senders.

**Test.** `requests_for_the_start_of_a_long_entry_cost_little_more_than_they_are_sent`, in `crates/replica/tests/false_notes`.
