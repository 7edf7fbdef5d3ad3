# 210.7: A JavaScript reader on a slow link redials for ever

A tester, a model, found it on real daemons of 8faa7a69. On 1 Mbit/s, a reader made 13 connections in 40 s, and never passed a block whose orders were mostly zeros.

**Cause.** A WebSocket tells of nothing but whole messages, and one part of that block took over the limit of silence. The other libraries count any byte.

**Fix.** When a node greets, gives nothing of use and falls silent, the next connection to it has twice the limit. A node that has served and then freezes is left as soon as before. Sending such orders as base64 would have changed the documented messages, and would not help a large bookmark.

**Cost.** A reader loses 6 s or more at the first large message, and keeps the longer limit for as long as that connection lasts.

**Test.** `test_a_reader_on_a_slow_link_gets_past_a_large_block`.
