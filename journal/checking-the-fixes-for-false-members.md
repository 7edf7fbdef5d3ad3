# Checking the fixes for false members

A tester, a model, had half an hour to break the fixes of 202.2, 203.1 to 203.4, 193.5, 110.2, 200.3 and 211.1, at 3eebed52. The honest nodes were unchanged daemons, and the false member was the build of [the earlier check](checking-false-members-again.md). The machine had several times as many busy threads as cores.

## Found

Two kinds of question let one member take a node's whole tape thread: [213.1](bugs/213.1-a-long-line-stalls-the-tape-thread.md) and [213.2](bugs/213.2-cheap-lookups-stall-the-tape-thread.md). Both only delay or refuse orders. No record of requests was checked for wrong answers.

## What held

Each row is one run.

| Attack | Result |
|---|---|
| The script of 203.1, on loopback | The longest confirmation took 1.2 s, and none failed |
| The script of 203.2 | The node was back after 6.5 s |
| The script of 203.3 | The median confirmation was 1.39 s, with and without the attack |
| The script of 203.4 | All 600 orders were confirmed, the slowest after 1.2 s |
| A member asks all four clerks for whole entries without pause, with their links set to 20 Mbit/s | The longest confirmation took 0.14 s, and each clerk sent it 1.1 MB/s |
| The same, while a member returns after 15 s away | It confirmed an order after 4.3 s, against 3.6 s with no attack, and 3.5 s at 9908af50 |
| The same, while a member loses a fifth of one publisher's datagrams | Its latest order was 35 ms late, against 57 ms with no attack |
| Random and extreme fields in all four notes about patches, for 20 s, beside the attack of 203.3 | No node stopped, and all 200 orders were confirmed |
| 7,000 notes a second that cannot be decoded | No harm |
| An empty batch with a made-up parent waits at one node, and a true opening with the same end follows | The true one is still dropped, since `Streams::accept` never lets an empty batch replace a rival. But the tape brought it within 90 ms, and only that member's own orders waited |

With links of 75 ms, the script of 203.1 still shows what is open of that bug: 70 of 80 orders were refused, or unconfirmed a second after the attack. The tape was back about 5 s after the member fell silent.

The letters' budgets, packed rosters, handovers, early openings and the clerks' fetching were otherwise only read.

## Leads, by reading

- One member can spend the pool of each purse at every clerk. Among 1,000 members an honest one then has ten pieces a second at each, so a window of patches takes over 6 s to earn.
- A post trusts its peers with large fetches, so they take no turns there. One packed piece can then make it unpack and parse 4 MB, as often as its sender likes.
- The replica's notes get 1 ms of the link for each turn of the tape's thread. A host that is short of a core may so serve a returning member far more slowly than its link allows.
- A leader that keeps to 2 MB of scarce batches makes proposals that are not full, so honest leaders may be replaced for lateness during the attack of 203.1.
