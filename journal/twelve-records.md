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

## A review of the corrected checker

A tester, a model, that wrote neither checker compared the two.

**The original is wrong about the program.** By the manual of 0.4.0, a program ignores unknown events and undoes only the stated range. So its breaches of StaysDone are false.

**It is right about the words of two promises.** In 0.4.0, InSequence allowed a step back only with `abandoned`. Today's manual adds `superseded`, so that promise has changed. Agreement holds of orders, but no longer of numbers, which is how the original reads it.

**The corrected one is not quite as strict.** The tester gave both nine short records, written by hand. The corrected one passed the two right ones, which the original failed. It failed five of the seven wrong ones, including a `superseded` of a taped copy, which the original passed. But it passed these two, which the original failed:

- `superseded` comes before any other copy has been shown.
- An `abandoned` begins at a superseded number and reaches over a taped repeat. Only its first number was checked.

This is the whole difference from the original, with both holes closed. The tester added the two lines for `TrueSuperseded`, and widened the first `NeverWithdrawn` from `(p, low) not in v.at`. Apply it with `patch`, and run `python3 check.py RECORD`. So tightened, it found no breach in the records 10603, 10612, 10613 and 10614, which have 107 `superseded` events. The others were not judged again.

```diff
--- check_clients.py
+++ check_clients.py
@@ -14 +14,2 @@
-    used, uses = {}, set()  # what a program keeps if it follows the manual on `abandoned` and `repeat`
+    used, uses, undone = {}, set(), set()  # what a program keeps if it follows the manual on `abandoned` and `repeat`
+    kept = set()
@@ -35 +36,2 @@
-                if mark not in uses:
+                if not repeat or mark in undone:
+                    v("UsedOnce" + known, mark not in uses, name, r), undone.discard(mark)
@@ -40 +42 @@
-        v.seen[kind] += kind in ("gap", "abandoned", "fork", "keyreplaced", "rejected")
+        v.seen[kind] += kind in ("gap", "superseded", "abandoned", "fork", "keyreplaced", "rejected")
@@ -56 +58 @@
-        elif kind == "abandoned":
+        elif kind in ("abandoned", "superseded"):
@@ -57,0 +60,10 @@
+            if kind == "abandoned":
+                lost = {used.pop(k) for k in list(used) if (p, low) <= k < (p, high)}
+                uses -= lost; undone |= lost
+                if (p, low) in kept:
+                    v("NeverWithdrawn", not any((p, low) <= k < (p, high) for k in v.at), name, r)
+                    continue
+            else:
+                kept |= {(p, n) for n in stands[p] if n >= low}
+                others = {m for q in stands if q != p for m in stands[q].values()}
+                v("TrueSuperseded", all(m in others for n, m in stands[p].items() if m and n >= low), name, r)
@@ -65 +77 @@
-            [(stands[p].pop(n), uses.discard(used.pop((p, n), None))) for n in gone]
+            [stands[p].pop(n) for n in gone]
@@ -79,2 +91,5 @@
-    for mark in marks & v.counting.keys():
-        v("StaysDone", mark in uses or gaps, name, v.copies[mark])
+    for mark, o in v.counting.items():
+        if mark in marks or (o.publisher, o.number) in v.final:
+            v("StaysDone", mark in uses or any(p == o.publisher and a <= o.number < b for p, a, b in gaps), name, v.copies[mark])
+    for mark in uses:
+        v("OnlyTaped", mark in v.copies, name, mark)
--- readers.py
+++ readers.py
@@ -68,2 +68,2 @@
-        elif e["type"] in ("gap", "abandoned", "restart", "fork", "key_replaced"):
-            note(e["type"].replace("_", ""), *(e[it] for it in FIELDS[e["type"]].split()))
+        elif e["type"] in ("superseded", "gap", "abandoned", "restart", "fork", "key_replaced"):
+            note(e["type"].replace("_", ""), *(e[it] for it in FIELDS.get(e["type"], FIELDS["gap"]).split()))
```
