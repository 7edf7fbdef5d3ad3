# A thousand daemons after the fixes of the stalls

**The question.** In [the last large runs](thousands-of-daemons.md) every node refused orders for 12 s once the attack began. The cause was [reproduced and fixed](bugs/180.3-many-forks-stop-starved-clerks.md) only in the simulator, which has misled us about this stall once before. Is it gone among 1,000 real daemons at 20,000 orders/s? What causes the steady 6 to 9% of refusals that were no stall? And where does the time go now, so that the work on speed begins in the right place?

One daemon and its share of the lab need two cores at that rate, so this takes 256 machines of 8 cores, as before. Twelve machines go first, since nothing has crossed a real network since the nodes began to pin their next hop. This time each daemon's log is kept, with its status every 2 s.
