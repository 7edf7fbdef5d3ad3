# 192.4: A member that reaches just half of the clerks takes no order after a start (open, no test in CI)

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4. [A script](../../tests/open_bugs/breaker1_finds/a-member-that-reaches-half-of-the-clerks-never-starts.py) shows it.

One of four clerks was down, and the path between another and a member lost everything. The tape went on, and the member traded until it was started again. It then refused every order as `catching_up`, in 2 of 2 runs. Release 0.5.0 traded again within seconds, in 2 of 2 runs, and the control with a working path passed.

**The cause.** Since the fix of [185.3](185.3-absent-clerks-leave-clocks-wrong.md), a node needs the time from over half of the clerks, each by its own path. That fix assumed that a start already needs a quorum. The tape does, but the member need not reach one. By reading, such a member also stops trading if its clock steps by 10 ms.

**A proposed fix.** Go by over a third of the clerks if they agree with the node's own clock, and say in `status` when a node waits for the time.
