# Twelve records of clients, and whose fault `superseded` is

A tester's load, written for 0.4.0, ran twelve times on a busy machine. Each run had five founders, 240 s of faults, writers, and retries after 85 to 200 s. Every run had gaps, so its logs wrapped. The first six ran 311b138f with `retention_mib = 2`. The others had the fixes of 91.1 and 99.2, and 8 MiB.

| Seed | MiB | Faults | Confirmed | Late retries confirmed | `superseded` | Breaches by the tester's checker | By the corrected one |
|---|---|---|---|---|---|---|---|
| 9107 | 2 | 75 | 59,020 | 237 | 0 | TapeKept 1 | TapeKept 1 |
| 10601 | 2 | 71 | 53,851 | 167 | 20 | TapeKept 1, InSequence 25 | TapeKept 1, InSequence 5 |
| 10602 | 2 | 65 | 43,118 | 88 | Not counted | None | Not run |
| 10603 | 2 | 76 | 57,019 | 185 | 33 | InSequence 33, StaysDone 105 | None |
| 10604 | 2 | 71 | 58,356 | 225 | 28 | InSequence 42, StaysDone 40 | InSequence 14 |
| 10605 | 2 | 65 | 51,730 | 169 | 27 | InSequence 36, StaysDone 24 | InSequence 9 |
| 9107 | 8 | 73 | 53,660 | 191 | 0 | None | None |
| 10611 | 8 | 70 | 51,772 | 227 | 0 | None | None |
| 10612 | 8 | 74 | 47,445 | 143 | 20 | InSequence 15, StaysDone 36, Agreement 5 | None |
| 10613 | 8 | 62 | 51,955 | 140 | 6 | InSequence 6, StaysDone 15 | None |
| 10614 | 8 | 54 | 47,481 | 186 | 48 | InSequence 40, StaysDone 75, Agreement 8 | None |
| 10615 | 8 | 61 | 48,447 | 139 | 0 | None | None |

No gap was too young, so [91.2](bugs/91.2-new-disk-gives-a-gap-over-recent-orders.md) did not come again.

## The checker is wrong about `superseded`

Its model program undoes every number from an abandonment's `from` on. The manual of 0.4.0 says to undo "these orders", and its event names those from `start` up to `end`. [No product that holds up no publisher](copies-of-an-order.md#why-an-old-checker-objects-to-superseded) could satisfy that checker. The corrected one differs in three ways:

1. Its program follows the manual of 0.4.0. It undoes only the stated range, skips a repeat unless it has undone the first copy, and ignores `superseded`.
2. It is stricter about that program. It must end with every order that counts, unless a gap covers that very number, where any gap used to excuse it. It must use none twice, and hold none that is not on the tape.
3. The checks of sequence and agreement take `superseded` as a step back.

That program ended right in all eleven records that were judged so. The breaches of InSequence that remain are all the command's, whose `superseded` lines the load did not record. It recorded them in the last six runs.

`tests/record/load.py writers=1` passes for another reason: it judges no subscriber.

## TapeKept

With 2 MiB, a tape held as little as 8 s. Twice the roaming reader fell further behind than its tapes reached, and was told `too_old`, as the manual says. The checker allows that answer, but still wants the reader to reach the end. That is why the second series has 8 MiB.
