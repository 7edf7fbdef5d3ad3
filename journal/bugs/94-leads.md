# 94: Tests of the operator's tools and the connectors

A tester, a model, followed the manual on real daemons. It found 94.1 to 94.6, and release 0.4.0 has all six too.

## What held

Each case ran once. Where orders are counted, no confirmed one was lost or doubled on the tape, and no refused one counted.

- **The manual.** "A first venue" works as written. The demo lost no copy in two runs. On busy cores its median head start was 0.8 ms, and 23 ms beside four other venues.
- **Signers and backups.** All four signers were replaced, and the old ones could no longer sign. A node came back from its first venue file, with an empty disk and with an old one. It did so after that change, after all its peers had new keys, and after all had moved. New archives caught up. These runs and a change of the node's own key had 6,159 orders.
- **Proxies.** Both clients worked through HAProxy, which ended TLS, passed it on or took nodes in turn. The proxy was killed and paused, and nodes were killed. That covered 10,049 orders from Python, and the command's 4,500 were all confirmed.
- **Disks.** Four venues went on after full disks or a lack of inodes, with kills and changes of clerks. Five kinds of failing disk, ten deletions in the data directory and 14 wrong modes lost none of 3,589 orders. Eight commands left their files whole on a full disk. `subscribe --output` had each of 3,502 orders once after its disk filled.
- **Junk.** Four nodes and a post got 182,185 random, altered and replayed datagrams. None stopped, and all 1,918 orders were confirmed.
- **Typed files.** No silent misreading showed among 282 forms of configs, venue files, proposals, requests, posts files, tokens, keys, proofs, cursors and handled lines.
- **The units.** A node, a post and an archive ran as the service's user with a read-only `/etc`, and made no system call that their units forbid. The alerts' tests pass. The package was not built, and systemd itself did not run.

## Changed tests

These were judged from their diffs in tests/operate alone.

- The tests in `archive.rs` and `lenders.rs` are at least as strict.
- The test in `writers.rs` now waits until all orders are confirmed before it kills the second node. That is as strict only because a writer used to be told `accepted` and `confirmed` at once.
- The upgrade from 0.2.0 in `upgrade.rs` is less strict. The venue used to go on by itself, and the test now has the signers restart the tape first. That looks like 84.2.

## Leads

None of these has a script.

- The tape runs under a roster that a node cannot save. Four clerks with no free inode took office and were killed. They then said "needs 0 of its 0 clerks" for 15 s, until the one node with that roster returned.
- A clerk that cannot open its own file is "fair and keeping up". Only the tape's line in `status` tells of it. We did not check whether others count it in `evencast_clerks_up`.
- A node whose disk hangs says that its tape "needs 3 of its 4 clerks", while the venue goes on.
- A read-only file of the tape is reported as "Bad file descriptor".
- `listen = []` passes `validate`, and the node serves nobody. `data_dir = "~/data"` makes a directory named `~`, and an empty `data_dir` means the config's own directory.
- `evencast publish` at an HTTP proxy says that "a frame of 1347703880 bytes is over the limit", and not that it needs a TCP proxy.
- An archive stayed healthy while it followed the tape with a disk that failed every read, and so did a node. We watched for only 6 s.
- WebSockets through a proxy, quotas and forms of an editable export were not tested.

## What became of the leads

- The two forms of `data_dir` are [97.3](97.3-data-dir-with-a-tilde.md), and the HTTP proxy is [97.5](97.5-http-proxy-is-called-a-huge-frame.md).
- A node that lacks its tape's roster, or whose copy of the tape is held up, now says so and does not blame the clerks. `a_node_that_hangs_or_lacks_the_tapes_roster_does_not_blame_the_clerks` in `crates/node` shows it.
- `listen = []` stays valid. It says what it does, and a node that is only a clerk needs no clients.
- A node still runs a roster that it cannot save, and raises `roster_alarm`. Otherwise a full disk would keep a revoked key valid there. The roster is never lost, since `submit` has synced it to a venue file.
- The clerk that cannot open its file is [105.2](105.2-failed-clerk-is-healthy.md).
