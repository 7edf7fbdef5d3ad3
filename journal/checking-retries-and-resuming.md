# Checking retries and resuming

A model that wrote none of them tried to break the fixes of [125.1](bugs/125.1-two-tokens-share-an-order.md), [125.2](bugs/125.2-refused-retry-looks-final.md), [125.3](bugs/125.3-second-terms-drop-the-first.md) and [3.5](bugs/3.5-retry-publishes-twice.md), and [the exact ways to resume](exact-ways-to-resume.md). It used real daemons of the debug build on a very busy machine, through the command, Python, the WebSocket, and the command and Python library of 475c4788. The Rust library was driven through the command. The scripts were throwaway work, but for `tests/cases/resuming.py`.

It found [131.1](bugs/131.1-a-full-disk-forgets-a-sender.md), [131.2](bugs/131.2-an-age-beside-an-id-is-ignored.md) and [131.3](bugs/131.3-a-subscriber-that-began-in-a-lost-epoch.md), which are fixed.

## Retries

| What was tried | What happened |
|---|---|
| A second token sends or retries the same id and bytes, also after SIGKILL and SIGTERM | It got `old_id` or unknown, and the first token got its number |
| Two tokens race under each of 300 ids | One won each |
| A token is renewed under its name, or replaced by a new name | As the manual says |
| 14 odd values of `first_sent_ns`, 10 of `--age`, and 6 of `age_s` | None published anything. An invalid `first_sent_ns` gave the first number, or `retry_refused` |
| `--age` beside `--id` | 131.2 |
| Several `terms`, of which one is stale or invalid | Refused as `expired` |
| A retry that is refused for a full disk or a deadline, is too large, or has other bytes | `retry_refused` for the first two, and `refused` for the others |
| A full disk, and then a restart | 131.1 |
| `senders` is cut, is random bytes, or is a directory | The node started, true retries got their numbers, and new ids were told apart |
| A lost disk, with a whole log at the peers | Retries got their first numbers, with and without an age |
| A log that has retired the order, while running, after a restart and after a lost disk | Each of 11 kinds of retry got the first number or stayed unknown. A young retry of an order that was never sent was published only if it said its age |

The first run of the last row showed nothing, since the log had not wrapped. The script now checks that it has.

## Under load and faults

Six nodes took orders under traders' own ids from five programs, which settled each unknown order with a retry from a new publisher, and from a writer. Meanwhile nodes were killed, paused and wiped, some while only their firm had their last orders. Six subscribers were killed or saved every 0.3 to 3 s, and resumed at any of three nodes: `--output` and `--json --after` of both releases, and Python's whole and brief cursors. The reader of `--after` sometimes died in the middle of a line.

The record was held against five promises. No order is on the tape twice. A confirmed one is there under its number. A refused one is not. A subscriber that obeys `abandoned` ends with just the tape's orders. No order comes a second time unmarked. Then `--after` was resumed from each prefix of its file that ends beside an `abandoned`, `superseded` or `restart`, and from ten others.

| Seed | Nodes | Faults | Orders on the tape | Retries | Prefixes | Broken promises |
|---|---|---:|---:|---:|---:|---:|
| 1 | Before the fixes here | 16 | 11,493 | 527 | 65 | 0 |
| 2 | 475c4788 | 12 | 10,212 | 435 | 90 | 0 |
| 3, at four times the rate | After the fixes | 27 | 58,151 | 3,111 | 83 | 0 |
| 4 | After the fixes | 12 | 8,978 | 324 | 41 | 0 |

In the last run, the check caught a planted drop, a planted double and missing `repeat` marks. It did not catch the removal of every `abandoned`, since each abandoned order of that run came back and reached the tape. So these runs say little of an order that is lost for good, which `tests/cases/resuming.py` plays.

## Upgrading

Files that 475c4788 had written went on exactly after a rolling upgrade: `--cursor` alone in both new ways, `--output`, `--json --after`, plain `--after` by the changelog's script, and Python's whole and brief cursors. The old command also read the new one's files. Each dropped form exited with 2 and named the exact ones. All 23 cursors in `tests/fixtures` open in Python, and `tests/operate/upgrade.rs` resumes the command from every release's.

## The tests that those changes altered

| Tests | Is the promise tested as strictly? |
|---|---|
| `old_orders.rs`, `test_ledger.py`, the publisher's `tests.rs`, `encodings.rs`, `test_client.py`, `test_writers.py`, and the expected failures of 3.5, 3.11, 8.24 and 102.1 | Yes, or more strictly |
| `test_cursor.py`, `cursor/mod.rs`, `test_other_interfaces.py`, `every_client.py`, `upgrade.rs`, `record/clients.py` | Yes, in an exact form |
| Those of `test_subscribe.py` on a cursor that follows a pipe, a named pipe or a socket, and the expected failure of 83.11 | The form is gone. Four ways to end now test `--after` instead |
| `test_a_cut_line_on_standard_output_does_not_swallow_the_next` | No: it passed if the next run printed nothing. Restored |
| `test_a_cursor_alone_is_refused_where_unread_lines_cannot_be_seen` | No: it also showed that `--after` works behind a socket and a terminal. Restored, with a check of the lines |
| The rest of `test_subscribe.py` | Yes, without the plain lines |
| The revival in `seeds.rs` | No: nothing showed any more that a subscriber which saves too little fails it. That control is restored |
| `feed.rs` and `subscribing.rs` | `diverged` replaces `gap` by design. But no test was left of a subscriber that goes on from a lost epoch, which hid 131.3. Restored |
| `holders.rs` | Yes, with `history`. Without it, the promise is now a repeated `key_replaced`, which is tested |
| `test_resumed_copies.py` | The promise is weaker by design. Five kinds of resumer with no whole record used to get the right answer, and now fail as `diverged` |
| `after-keeps-a-lost-order.py` | Only against a stand-in. It is restored on real daemons as `tests/cases/resuming.py` |

## Not tried

No run stepped a clock, forked a publisher, replaced a key, or resumed a WebSocket subscriber under faults. The file of `--after` grows without end, and each start reads all of it. The manual gives no way to rotate it.
