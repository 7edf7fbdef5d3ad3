# 181.4: Readers get given-up blocks, from the disk and from memory

A tester, a model, found both on real daemons.

**How it showed.** A node and an archive listed the blocks of a revoked restart as missing, and still gave them to `evencast tape`. And while one slow reader was in a large entry that an archive had cut out, every other reader of that number got it too.

**Cause.** The check of 128.5 was in `Reader::stored_entry`. A later and faster `Reader::next_entry` lacked it, and all clients went through that. The API's shared copies were found by their numbers alone.

**Fix.** [One function](../serving-blocks.md) judges every read. A copy in memory keeps a stamp, and is judged again for each part.

**Tests.** `crates/replica/tests/replicas/revoked.rs` now reads both ways. `nobody_gets_a_given_up_block_from_memory` is in `crates/api/src/passages.rs`.
