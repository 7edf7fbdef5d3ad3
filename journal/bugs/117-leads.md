# 117: Tests of the operator's tools

A tester, a model, ran real daemons on a busy machine. It found 117.1 and 117.2.

## What held

Each case ran once.

- **Upgrades.** Six random series of 100 s began on 0.4.0, and upgraded nodes as they restarted, among faults, restores and changes of roster. The seeds were 11711 to 11713 and 11721 to 11723. None of 45,115 confirmed orders was lost or doubled, and all readers had one tape.
- **Going back.** Each of four nodes went back to 0.4.0 and forward again, each time with an accepted order that no peer had. Every order was shown once, and its retry got the same number.
- **Full disks.** Each of four nodes was upgraded on a full disk, and kept such an order. An archive on a full disk took up a revocation once it had room.
- **An archive's files.** A missing middle file was reported at the start, and fetched from another archive. A first file that was removed stayed away.
- **Typed files.** Of 32 forms of an editable export, `venue propose from` read 13 as expected, and named the fault in the other 19.
- **Proofs.** `verify` rejected two batches or proofs in one file, and a batch with text after it.

## What the series flagged

- Four venues needed help once each. We did not trace why.
- Seed 11722 failed `NoCrash`, because a Python `Writer` raised an error while it opened. [An earlier tester](110-leads.md) saw the like.
- In four series, a new archive ended with blocks that it could not serve, and the first node answered `too_old` for block 0. In seed 11723 an older archive lacked blocks too. Probably the small tapes of the peers had retired them while the first node was away. We could compare the archives with a node only in the other two series, where they were equal.

## Leads

- If an archive's files are deleted while it runs, it goes on into a deleted file. After 8 s it was healthy and listed nothing as missing. We watched no longer. That is [124.3](124.3-tape-goes-on-into-a-deleted-file.md).
- Just after a restart of the tape, an archive that held later blocks said only that its source had no new blocks. Its advice seems to wait until the new tape is longer than its own.
- A member may be named `3`. `venue remove 3` then removes it and not node 3, though it does say which it removed.
- `verify --roster 99` refuses a batch if there is no such roster, but judges a block's proof. `verify --config` does not take an archive's config.
- `verify --help` still says that a node does not keep new rosters in its venue file.
- Changes of signers and `validate` were only read, and a switch of the wire was not run.
