# All the cases, and the exchange's jobs, before 0.5.0

The scripts of earlier bugs had not run whole since the node was redesigned. A model that had written none of this round's features ran them on release builds of c5db49c5 and 30f50dcf, with `EVENCAST_FOUND=1`. Up to 20 ran at once on ten cores, which other work also filled. None showed a lost order or a wrong answer.

| Scripts that passed at the first try | c5db49c5 | 30f50dcf |
|---|---|---|
| The scripts, unedited | 195 of 227 | 198 of 227 |
| Of those, the scripts of this round's bugs | 18 of 19 | 19 of 19 |
| Their controls | Not run | 188 of 216 |
| Copies in which a dropped command is changed | 26 of 26, once nine copies were right | 27 of 27 |
| tests/cases | 40 of 43 | 41 of 43 |

The long campaigns, such as `power-cuts.py` and the records of `load.py`, were not run. Nor were the scripts that need QEMU or quiet cores.

## Documented changes

| The script | Scripts | What its copy changes |
|---|---|---|
| Resumes in an [inexact way](exact-ways-to-resume.md) | 12 | It uses `--output`, `--json --after` or `save()`. One also needs 1,000 MB of history in place of 600, or its node catches up before the trigger |
| Founds a venue with 2 of 3 signers | 10 | In eight, 475c4788 founds the venue. Two use 3 of 3 |
| Drops `EVENCAST_FOUND` | 1 | It keeps it |
| Signs an admission in one pass | 1 | It goes round twice |
| Waits for `fair` while a clock is 80 ms slow | 1 | It waits 40 s. The tape rightly places that node's orders late, as it did at 475c4788 |
| Opens a writer 4 s after naming a firm | 1, only at c5db49c5 | It waits 3 s more, for [the notice](notice-of-a-firm.md) |

The control of `joiner-is-late-and-sender-says-fair` starts a new venue without one of its clerks, so that venue waits.

## Starved cores

Each of these failed in a crowd, and passed on the same binary when fewer ran beside it. The cores were never idle, so that is evidence and not proof.

| Script | In the crowd | With fewer |
|---|---|---|
| `large-batch-overbooks-the-link` | 295 orders of 4,000 were over 4 ms apart | 8 |
| `catch-up-skews-live-orders` | 87 of 1,204 were over 5 ms apart | 6 |
| `resumes-stall-traders` | A wait of 527 ms, against a limit of 500. In the worst crowds its venue did not start in 60 s | 119 and 209 ms |
| `far-node-catches-up-too-slowly` | 14.1 s, and its control failed too | 9.0 s |
| `link-below-own-anchor-grows-…` | It never said `fair`, before its trigger. Nor did a debug build of 475c4788, in four runs | Passed on both builds |
| `archive_with_a_slow_link_of_its_own` | 57 s behind. Its link is made of sleeps, which a crowd stretches | Passed three times on each build |
| `catch_up_is_too_slow_for_larger_orders` | It could not reach 20,000 orders a second | Passed |

We tried to relieve them with `nice`, and they failed more often. Linux shared these cores by session, so several scripts in one shell got less than one script in a session of its own.

## What was real

- `router-turns-slow-and-a-member-reads-early` failed in four runs of nine, by the very 10 ms of its old bug. That is [165.2](bugs/165.2-a-stall-lifts-a-slow-routers-cap.md).
- `restart-reads-whole-log` fails as it did at 475c4788. The start took 2.4 and 4.6 s and 142 MB, against limits of 3 s and 100 MB.
- Two cases of tests/cases raced their own set-up, and now wait. `after_keeps_a_lost_order` looked like a stall of a node with a new disk, in 7 runs of 108. In the three that we printed, the founders had not yet handed over to the two clerks, so the tape rightly stopped. In the archive's cases, a node retired blocks before the archive had turned to it.

## The jobs, from the manual alone

On running venues, these worked as the manual says: an admission by statement with a revocation in its middle, a token's writers, rate and connections, a firm's share and `usage`, asyncio, prefixes, the JavaScript example, and an engine that starts from a snapshot. The share was only set and listed there, and `a_busy_member_voids_quotes` tests a flood. Three faults were fixed:

- A reader that had left kept its token's only connection until a heartbeat failed. The first fix counted ended readers once a turn, and failed at once, since the end and the next greeting come in one turn. Counting at the socket's event still failed once in 100 runs, because a connection could be accepted and read with no wait in between. Accepting at the end of a turn gave no failure in 400.
- `revoke` failed beside an approved or signed change that admitted nobody ([165.1](bugs/165.1-a-half-signed-change-holds-up-a-revocation.md)).
- Its last line told the signers to run commands that would have taken the admission's file.
