# 80.2: A full disk leaves an empty file, which hides sound blocks after the next start

A tester of the core, a model, found it. It is fixed.

## The promise

A reader gets each block once and in turn (OneTape), and a confirmed order is on the tape (Taped).

## How it shows

Another program fills a node's disk for at most 3 s. The node goes on, and its whole tape can be read. After its next clean restart, it answers `unreadable` for the blocks that it stored just after the disk was full. In a venue of four it then fetches them again, and a later reader gets them. In a venue of one they stay unreadable, though they are sound on the disk.

## The cause

`Archive::begin_segment` in crates/replica/src/archive.rs makes the new file under its final name, and leaves it there when the first write fails. Only the full disk had made the last segment count as large enough ([80.1](80.1-moment-of-a-full-disk-retires-blocks.md)), so with room again the node goes on in the old file. Once a later segment exists, `Archive::open` takes the empty file for a closed segment, and looks there for every block from its number on.

## The fix

A segment gets its name only once it is on disk. A name no longer decides where a block is looked for, so a file that release 0.4.0 left hides nothing.

`an_empty_file_that_a_full_disk_has_left_hides_no_block` in `crates/replica/tests/replicas/disks.rs` shows it. It fails without the fix.
