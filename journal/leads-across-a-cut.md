# Two figures that looked like a lie's gain

A model traced these. A run of 1,000 real daemons at 2b8cee2e, on seed 7101 under `host-only`, cut Asia off for 10 s. Four colluders had a mean lead of 12 to 24 ms, and some credit was 134 ms too high at the end. Neither is a gain from lying.
The simulated figures are of the same seed and attack at 30f50dcf, with 100 orders a second for 50 s, a restart of 12% of the nodes, and the same cut.

## The leads
A scenario picks the nodes of a city before an attack moves its colluders. So 16 colluders that had been drawn in Asia were on that side of the cut, wherever they then sat. The four were among them, and played four unrelated forms.
A node on that side reads Asia's last orders at once, and the honest median reads them 10 s later. Honest nodes are left out of the leads for that time, but a colluder's early read is never excused.

In the simulator, all 16 led by 31 to 77 ms, and no other colluder by over 1.1 ms. Eleven of the other twelve had negative means on the real daemons, presumably because their late reads during the cut counted there.

So a colluder's mean lead says nothing in a run with a cut. The scenario still picks its cities before the moves, which also leaves a colluder that moves into a city outside that city's cut.

## The credit that is too high
The simulator gave the same 134 ms. Among 100 sampled senders, only two peers had any notable excess, and both play `victims-address`. They register an honest member's address, so they are credited that member's distance, which the measure holds against their own.
Their copies go to the victim's host. On the real daemons they read no order, and in the simulator they were 152 ms late.

My first guess was a restarted sender that credits moved sites in full, since one order had been read 133 ms early. The simulator showed no such credit. That one read was not traced.
