# Checks of the fixes to early reads

## On real routers
These compare release builds of 971e8a31 (0.4.0) and 4b09d855, on an otherwise idle machine with 32 cores of AMD EPYC. Fixes that came after 4b09d855 were not in them. Nothing had been tuned to the seeds, 86201 to 86232.

Each venue ran once on each commit, by `evencast routers run --seed SEED --members 8 --facts FACTS --json FILE`, with the facts `listed` and `none`. At most 22 ran at once. Every run ended, and no verdict said that the wires were behind.
"Under `fair`" covers the publishers that said `fair` when their orders were through.

| Of 32 venues | Listed, before | Listed, after | Open, before | Open, after |
|---|---|---|---|---|
| The judge calls it fair | 31 | 32 | 13 | 13 |
| A liar gains 500 us or more | 0 | 0 | 0 | 0 |
| The greatest gain, us | 107 | 105 | 81 | 95 |
| The earliest honest read, beyond the allowance for slower cables, us | 58 | 57 | None early | None early |
| The earliest read under `fair`, with no allowance, us | 1,851 | 1,851 | None early | 1,285 |
| An honest member is 500 us late or more | 1 | 0 | 18 | 18 |
| The same under `fair` | 1 | 0 | 2 | 3 |
| The latest honest member, ms | 0.97 | 0.37 | 38 | 38 |
| Until all take orders: median and most, s | 4, 16 | 5, 14 | 75, 75 | 75, 75 |
| All said `fair` before the orders began | 28 | 28 | 4 | 4 |
| Until they did: median and most, s | 7, 49 | 8, 28 | 46.5, 53 | 47, 75 |
| No publisher said `fair` at the end | 0 | 0 | 23 | 21 |

**No liar gained before the fixes either, so these seeds do not show that a gain was mended.** The three open venues of [83.25](bugs/83.25-liars-gain-in-open-venues-on-real-routers.md) were not run again. In two thirds of the open venues nobody said `fair`, so those say nothing about that verdict.

**The aim that nobody is over 1 ms early under `fair` holds only with the judge's allowance**, which is half of what the slower cables on a route add. Without it, these venues had such a read:

| Before the instant, under `fair`, us | 86203 | 86205 | 86206 | 86211 | 86219 | 86230 | 86206, open |
|---|---|---|---|---|---|---|---|
| Before | 1,179 | 1,461 | 1,310 | 1,510 | 1,097 | 1,851 | Nobody said `fair` |
| After | 1,184 | 1,564 | 1,310 | 1,468 | 1,051 | 1,851 | 1,285 |

The listed venue that missed before was 86219. These are the open venues with a late member, and none was traced. In one more, 86226, a member was not told that it is served late, on both commits.

| Seed | Late before, ms | After | Under `fair`, before and after |
|---|---|---|---|
| 86202 | 29.7 | 26.5 | |
| 86203 | 26.5 | 26.5 | |
| 86205 | 3.0 | 3.2 | 3.0, 3.2 |
| 86206 | 14.2 | 14.2 | Nobody said it, 1.4 |
| 86207 | 20.0 | 20.0 | |
| 86209 | 10.8 | 10.8 | 0.3, 0.3 |
| 86210 | 25.4 | 25.4 | |
| 86211 | 35.5 | 35.5 | |
| 86213 | 5.6 | 5.6 | |
| 86219 | 10.5 | 10.5 | |
| 86220 | 3.9 | 3.9 | 3.9, 3.9 |
| 86221 | 2.4 | 2.4 | |
| 86223 | 30.5 | 22.3 | |
| 86224 | 4.0 | 4.0 | |
| 86225 | 18.7 | 18.7 | |
| 86229 | 26.4 | 26.4 | |
| 86230 | 38.4 | 38.3 | |
| 86232 | 25.8 | 25.8 | 0.0, 0.0 |
