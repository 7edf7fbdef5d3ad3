# Testing the fixes for clients

A model read the fixes of 207.2, 207.3, 204.4 and 80.7, and those in the libraries, and tried them on real daemons for twenty minutes. The machine was very busy.

## What broke

- [214.4](bugs/214.4-an-abandoned-order-is-confirmed-after-a-twin.md): one random series confirmed two abandoned orders. No script has repeated that.
- [214.1](bugs/214.1-a-confirmed-order-is-abandoned-before-a-gap.md): a confirmed order is told `abandoned` before a gap.
- [214.2](bugs/214.2-a-returning-publisher-ends-the-wait.md): a replay can be told `gap` as its paused publisher returns.

## What held

- A subscriber that had been told `final` of an order was not told `abandoned` by a node that had it only unconfirmed, before a gap, in four runs.
- Python's cursors and JavaScript's bookmarks of release 0.5.0 resumed after an upgrade, across a lost order, and that release's two libraries worked at new nodes. Nothing was skipped, and whatever came twice was marked.
- A replay waited for a publisher that was stopped or killed. We suspected that a poll from an earlier outage would shorten the wait, and in the two runs that waited it did not.
- A JavaScript writer with two nodes opened 12 times of 12 with a token of one connection. It failed over from a killed node and from a paused one, and all 400 orders counted each time.
- A token's new connection replaced its dead one after 2.2 s, and the token never had two. A live reader that read nothing kept its place for the first seconds, about as long as a slow reader may.
- A JavaScript writer and a Python one sent 600 orders at a token's rate of 20 a second, and none was shown twice.

## The two series

Seeds 21401 and 21402 ran with five nodes for 300 s. Besides 214.4, each broke NeverWithdrawn once. In both, the command had read the winning version of a member that signed two. About 4 s after its block, the command was told `abandoned` of it, and was shown it again as a repeat. The manual allows that for orders that a subscriber has not been told `final` of, but the checker allows only 2 s. We did not find out whether the fix of 204.4 had delayed `final`.

Seed 21401 needed help twice. Once the tape crawled for 115 s, while the machine's load was at its highest. Once a clerk had lost its disk while another was away.

## Leads

- While one of its nodes is frozen, a JavaScript writer now waits 1.5 s for it before it opens. With a timeout of 1.4 s it failed, where it used to open in under 0.5 s. Python's failed too.
- A JavaScript writer with three nodes and a lease of 2 s lapses if its first two fail within a second. It did so before it kept a second connection too.
- We read the example book and `orders()`, and saw no fault, but ran no test of our own on them. Nor did we try the command's cursors of 0.5.0, the Rust library, or a renewal that we knew to be refused.
