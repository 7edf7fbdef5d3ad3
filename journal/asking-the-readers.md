# A borrower asks its readers

## The problem
A borrower said `fair` if enough lenders said that they were. A tester then had a region read late under `fair` in three ways: [lost shares](bugs/92.3-borrower-is-fair-while-its-shares-are-lost.md), [a slow lender](bugs/92.4-slowest-lender-counts-as-on-time.md) and [late bodies](bugs/92.5-borrowers-body-comes-late-on-a-lopsided-route.md). No lender can know of those. Only the reader sees all the parts of a batch.

## What was chosen
The borrower already asked eight random peers twice a second whose shares they had got. Each now also says how long after its second share the body came, and the batch opened. Those are differences on one clock, so a reader needs no time source. The first share will not do, since one lender could send early and so make everybody seem late.

- A peer is late if it lacked shares, or waited over 5 ms, unless its answer before was good. The borrower is `degraded` while more of the last 32 or 256 peers are late than could be lying.
- A batch leaves early enough for the slowest body that is left once the possible liars are passed over.

| Other option | Why not |
|---|---|
| Count requests for repair | They choose themselves, so colluders are no minority among them. A late body causes none |
| Give each body a whole round trip | That is safe on any route, but doubles the delay of every borrowed order |
| Wait for any peer that says its body is late | One liar could delay every borrower's orders, and so cost them their place on the tape |
| Only hail the posts more often | It was done too, since it sees a cut to one post however few peers are there. It cannot see bodies, or the way from a post to its peers |

Only the chosen one was built.

## Ending a finding
A borrower with no spare lender stops borrowing if one withholds. It then had no batch to ask about, [and never began again](bugs/92.1-borrower-never-borrows-again.md).

I first meant to let the finding lapse, with a pause that doubles. But each lapse would spend two seconds of real orders on a lender that still withholds, and a long cut would be followed by as long a pause. So the borrower now sends shares that open nothing, and tells the peers that it will ask which prints to look for. A trial follows a real batch's instant, so it gives no order away and an idle node sends none.

## On real daemons
The tester's scripts were run again on a busy machine. These are median lags.

| Bug | Before | After |
|---|---|---|
| 92.1 | 15 ms early for good | 0.2 ms apart within 4 s of the cut's end. Two earlier runs, which shared starved cores with other cases, had lags of over 500 ms |
| 92.3 | 144 late orders under `fair` | None of 233 under `fair` |
| 92.4 | 39 ms late under `fair` | 0.3 ms under `fair` in one run. In another it stayed 39 ms, but never under `fair`. I guess that a second lender was late there |
| 92.5 | 31 ms late under `fair` | 0.2 ms under `fair` |

The controls of 92.1 and 92.5 passed. The other two did not get through their set-up, and nor did a first run of 92.4 and of 92.5.

## Costs, and what it cannot see
A busy borrower hails each post once a second, where it did so every nine. That is as many datagrams as the shares of one batch. A finding of late peers lasts up to 40 s after the last order. Nodes of 0.4.0 ignore both new notes.

If all lenders but one are late by the same amount, a peer sees nothing wrong. The lenders' own verdicts and the hails have to cover that. In a large venue, about a quarter of the peers must be late before a sample of 256 proves it.
