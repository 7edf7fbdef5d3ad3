# 111: Tests of the clients' last fixes

A tester, a model, had a few minutes on real daemons. It confirmed 111.1, found 111.2, and [reviewed a checker](../twelve-records.md#a-review-of-the-corrected-checker).

## What held

Each case ran once.

- A Python writer sent four bursts of 300 orders, and held the interpreter's lock for 4 s after each. Its node was killed after the second. All counted once and in turn (99.2).
- So did they with a lease of 0.9 s, and a change to auctions of 1 s in place of the kill (91.1).
- `subscribe --after` kept an order whose first copy was abandoned after the second had come (102.1).

## Leads

- If a writer's first copy is abandoned before the second comes, plain lines do not print the order again. Standard error gives its id, but says that a writer has sent it again, and not that it stands again. A program that obeyed `abandoned` and ignored that line lost the order in four runs of four. With `--json` it kept the order.
- Nothing seems to shorten `FILE.repeats`. [That file is gone](../exact-ways-to-resume.md), and standard error now says that a repeat stands, and gives its whole line.
- The fixes of 102.2, 102.3 and 106.1 were only read, in part.
