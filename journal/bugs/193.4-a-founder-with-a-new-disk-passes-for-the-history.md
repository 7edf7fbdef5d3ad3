# 193.4: A founder with a new disk passes for one that holds the history (open, no test in CI)

It is what remains of [188.7](188.7-removing-the-old-clerks-loses-the-history.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

Three members joined a venue of four that had 5,000 confirmed orders, and one founder got a new disk. Those four, on links of 6 Mbit/s, became the clerks. `submit` then took the removal of the other three founders, beside that founder's node, whose own status had over 1,200 blocks left to fetch. Afterwards no member gave a reader from block 0 more than 97 of the orders.

It showed in all 4 runs that got past the set-up, and in one run of release 0.5.0, which has no guard. One control passed, in which the founder kept its disk. Three more runs, of which one was a control, failed in the set-up on overloaded cores.

**The cause.** `history::objection`, in src/commands/operate/history.rs, has no objection once any running member of the earliest intake stays. It asks nothing about that member's tape, even if it is the node beside the command. By reading, the junior member beside which the last founder was removed can also be removed next, while the others still fetch.

**A fix** could ask the node about its own tape whenever a running member leaves, and count a senior member only if it is known to have the blocks. [The script](../../tests/open_bugs/breaker2_finds/a-founder-with-a-new-disk-passes-for-the-history.py) shows it.
