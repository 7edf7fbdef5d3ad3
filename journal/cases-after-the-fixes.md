# The older scripts, after the fixes of losses and wrong answers

Three fixes took away documented ways: founding with no permit, thresholds such as 2 of 3, and the inexact ways to resume. The scripts of earlier bugs use all three, so a failed set-up there is expected, and has to be told from a regression. Each script ran once, with `EVENCAST_FOUND=1`.

| Scripts | Build | Passed unedited |
|---|---|---|
| Those of the bugs that were just fixed, and their controls | Release, 104ed81e | 8 of 8, and 8 of 8 |
| Those of 971e8a31's bugs | Debug, 14f375c5 | 61 of 66 |
| The older ones | Release, 104ed81e | 121 of 142. Three more files are parts of a rig, and were run by mistake |

Some rigs remove every `EVENCAST_` variable, so they ran as copies that keep that one.

| Why a script did not pass | Scripts | With that one thing changed |
|---|---|---|
| Its rig drops `EVENCAST_FOUND`, and a venue of one loses its disk | `new-tape-hides-a-writers-new-orders` | It passes |
| It founds a venue of 2 of 3 signers | Eight in `operator` | All pass on a venue that 475c4788 has founded |
| The same | `fingerprint-omits-signers`, `signers-nobody-holds` | Not run. tests/operate has a test of each promise |
| It uses `--cursor` alone, or `--after` with plain lines | `after-shows-a-writers-order-twice`, two of `firm-change`, `passing-read-error-is-told-as-a-gap` | All pass by an exact form |
| The same | `crash-repeats-far-more-than-half-a-second`, `cursor-of-another-venue-hides-every-order`, `cursor-skips-what-the-handler-never-read`, `new-disk-retires-the-newest-orders-first`, `moved-subscriber-is-shown-orders-twice`, `power-cut-takes-the-cursor-back` | Not ported |
| It resumes Python from bare positions | The two of `python-…-alters-an-order` | Not ported. A first try did not end in 60 s |

Three have other causes.

- `restart-reads-whole-log` fails, as it does at 475c4788.
- `clock-step-gives-a-neighbour-the-whole-queue` fails its set-up, as it did twice at 475c4788. It waits in vain for `fair`.
- `flaky-disk-drops-young-orders` failed its set-up twice on busy cores, since its retry came after its 88 s. It failed a third time on idle cores, where the node was ready and had replayed at 97 s, against 81 s at 475c4788.

## The flaky disk

That looked like a regression, and the first guess was the 30 s for which a node now stays `degraded` after spells of loss. Both were wrong. A copy of the script that only prints times ran five times on each build, all ten at once on six busy cores. Its disk is mended at 76 s.

| Seconds, in each run | 475c4788 | b03e568d |
|---|---|---|
| From the mending until the tape confirms again | 0.6, 0.7, 1.5, 12.4, 17.3 | 1.5, 7.5, 13.1, 15.5, 15.6 |
| From then until the node is `fair` | 5.0, 0, 4.9, 5.1, 5.0 | 5.0, 5.0, 4.9, 5.1, 5.0 |
| From its restart until it takes orders | 0.4, 0.5, 16.9, 16.8, 16.9 | 8.2, 0.5, 16.5, 16.5, 16.6 |
| Runs whose retry came within 88 s | 2 | 0 |

Both builds wait for the same two things, and chance decides how much of each. The first and third rows are the clerks' stretched timeouts, which is [bug 142.3](bugs/142.3-stretched-timeouts-outlast-a-stall.md), and their code has not changed. The second is the window in which late places count against `fair`, and is right. The longer `degraded` did show in the new build, but had ended 40 s before the disk was mended. Five runs cannot rule out that the new build is a little worse.
