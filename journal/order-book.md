# A replicated order book

## The problem
The manual told a matching layer to sort by instant, to close a window after the repair time, and to rank late orders by their arrival. Four books that did so disagreed on up
to half their trades with no fault at all. Both the closing and the `late` flag are each node's own view.

## The choice
| Option | Verdict |
|---|---|
| A longer window | Any finite wait loses to a partition, and the books then differ for ever. |
| **Match a cut of the streams, sorted by instant** | Trades are a function of the cut. Nothing local enters it. |

In the lab, 8 nodes on `internet`, 3,000 orders, with a kill, a partition and a wiped disk: all four replicas made the same 2,207 trades. Matched on arrival, three of them
differed from the first in 687, 1,437 and 1,664.

The price is that a trade is provisional until a cut is agreed, since a backdated order sorts ahead. That agreement is the consensus that Evencast does not provide.

## What I missed
A subscriber hides the retry of an order that it showed and that was then abandoned. That is right for a trader, and wrong for a book, which has dropped the first and needs the second under its new number.
The example subscribes again from bare positions after each `abandoned`.
