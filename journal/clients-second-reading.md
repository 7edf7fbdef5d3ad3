# A second reading of positions, the command's records, clocks and the host

A tester, which was a model and had written none of them, read every test of the clients and the API that [positions](positions.md), [the command's records](resuming-the-command.md), [steady clocks](steady-clocks.md)
and [the host's mends](the-host-is-not-as-assumed.md) had changed since f89eac90. It then tried to break those four by following the manual.

## The tests that changed

| Test at f89eac90 | Verdict |
|---|---|
| Two signals leave the cursor where a quick reader ends | **Weaker**: one signal, and one run in place of 20. Restored. A run that the machine holds up may exit with 3, but then must not have passed an unread line |
| A named pipe keeps no unread line | **Unguarded.** The promise is now exit status 3 and a cursor that has not moved, and has a test |
| A stop with no cursor leaves no line cut | **Weaker**: it sent two signals, which take another path. Restored |
| A full disk cuts no line | **Weaker**: only short lines, and only `--output`, though a redirected file still reserves its room. Restored, for both |
| An idle publisher connects again at a step back | Its successor is stricter for today's libraries, but left those of 0.3.0 **unguarded**. Restored for them |
| A slew extends no timeout (20.3) | The node's side is as strict. **Nothing showed that the Rust clients ask for the steady clock.** Added |
| Orders that wait in a pipe (8.4) | **Weaker**: a unit test of `Pace` was all that was left. The command is now tested |
| A node that never saw a lost restart (8.24) | **Turned round**, so that it demanded the false `gap`, and would have failed on a mend. Restored |
| The cursor is where the reader is; lines in a socket; a backlog; a refused subscriber; a network socket | As strict, and the socket's test now checks the cursor too |
| Lines are taken back from a pipe, or after a failed save; a line longer than the pipe; a terminal that closes | The promise was withdrawn on purpose, with an upgrade step. What is left is guarded: no line is skipped or cut |
| A file gets each order once after a crash, and the tests of cut lines, locks, notes, abandonments and retries in it | Moved to `--output`, and as strict there. A plain file has lost the promise, as the changelog says. A foreign line or lock is now refused, with a test |
| Positions from another venue hide no order | Withdrawn on purpose for bare positions, with an upgrade step. A cursor is refused on every interface, which is stricter |
| A refused version is taken back (2.9); a recent id is not called old (20.1); the credential on a Unix socket (3.16) | Expected failures that now pass, with exact assertions |
| A start reads no more old ids than a node keeps | It now expects `old_id` for ids that the log calls old. That still shows that each is known, and a unit test checks their numbers |
| The fixtures' orders are compared without `batch`; the WebSocket's and the cursor's samples | As strict. The old releases printed no hash |
| The scripts of 3.12, 12.1, 20.2, 20.4, 20.8, 23.6, 24.4, 27.1, 29.8, 29.9 and 33.3 | Each has a test in CI, and its port differs as the author says. The port of 24.5 no longer waits for `live`, so it would pass a command that hangs. It is not in CI, and `--output` cannot open a file that it may not read |

## Three bugs that were called limits

All three had left the README's known issues, though 3.1 kept its expected failure. None can be mended by the new mechanisms, so the author was right in that.
A bare position is the same number for a subscriber that lacks orders and for one that does not (3.1, 8.24), and a line in a pipe cannot be changed (8.4).
But each still gives a wrong answer, and the promise of retention says that nothing else is a `gap`. So each is a known issue again, with a test that is expected to fail.

## What broke

| Find | Cause | Mend |
|---|---|---|
| **A file that was moved off a full disk, or rotated after a crash, doubled its last orders in the next one**, in silence | The cursor can be a MiB behind its file, and took any empty file for a clean rotation | The cursor says whether its run ended, and knows its file by a hash of the last bytes that it has passed |
| **`--output` cut the end off a file that an editor had saved as UTF-16**, and went on in another run's file | It knew its file by a length alone, and took any zero for a power cut | The same hash |
| A lost cursor, after a rotation, repeated the earlier files | A file did not say where it began | Its first line is `subscribed`. That also gives the hash something to cover |
| **The output under another name of the cursor file was replaced**, with its orders | The names were compared as text | They are resolved, and so is standard output |
| A reader that died in the middle of a line, and went on appending, got orders twice, or was refused at every later start | The cut line joined the next. In plain lines, `7` and `7 1` make publisher 77 | A start ends the last line, and blanks one that gives no position |
| A last line in quotes, with commas or in UTF-16 was passed over, and so were lines that end in carriage returns | Anything with no line end counted as cut | Only the start of a real line does |
| A blank file of `--after` turned `--from now` into the beginning | Any line counted as a position | Only a position does |
| A post's reload succeeded, and kept a withdrawn credential, if its config had a slip | Only the node's unit validated first | `evencast post validate` |
| A publisher whose credential was replaced said that the node could not be reached | It dropped the node's answer | The libraries and the command give that answer |
| A valid handshake with two `Connection` lines got 400, and one with two keys got 101. A whole URL as the target got 404 | tungstenite reads only a field's first line | Lines of one name are joined, and the target is parsed as a URI |
| `venue remove` panicked on a closed standard error | `eprintln!` panics too | The command has its own |

For the cut line of `--after`, I first meant to find the next line inside the joined one. That works for JSON, but in a plain line an order's text can pose as a position. To refuse the file would have stopped an unattended restart.

## What held

These ran on real daemons in a namespace, once each unless more is said.

- Three traders had 17,970 orders confirmed at four nodes, through 12 kills, of which four lost the disk and four brought back an old one. Seven subscribers resumed at a random node every 0.5 to 2.5 s, 401 times in all.
  They were today's Python, that of 0.3.0, those two in turn on one cursor, a WebSocket client written from the manual, the command of 0.3.0, `--output` with kills and rotations, and `--after` with cut lines.
  Each was told `abandoned` two to five times. None missed a confirmed order, kept one twice or got a `gap`. None that marks repeats had one twice unmarked.
  That run already had the mends of the command's records. One more, with all the mends and another seed, gave the same for 17,610 orders and 359 resumptions.
- A repeat and a retry got their first number across 12 restarts, with the clock an hour ahead or behind, on the same, an old and an empty disk. An order that was held up past its timeout was not published, with or without a step of the clock.
- A reload withdrew the credential from the binary stream, the WebSocket and the pages of a node, and from the pages of a post. At the node it did so beside a broken venue file too.
- The cursor, the lines of `--after` and the file of `--output`, saved in the ways that people save them, gave the same result or a message.
