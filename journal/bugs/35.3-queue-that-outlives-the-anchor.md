# 35.3: A queue that stands when the sender's anchor falls silent passes for distance

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a way round the fix of 31.7.

## The promise

docs/threat-model.md says that a queue in a publisher's uplink is beaten once it has been seen.

## How it shows

The sender's site is listed by an anchor and a last router, with no gateway. A member on that router holds a queue of 28 ms in the uplink, and is rightly held back. Then the anchor stops making ICMP.
A minute later the member read 12 ms early under `fair` in one run, and 7 ms early in another. At 8dbe794 it read 30 ms early under `fair` in 2 runs of 2. While the anchor answers, it is 2 ms late.

## The cause, before the fix

This is by reading. With no gateway, nothing vouches for the uplink, so only the least round trip shows it empty. `Uplink::handle_check` in crates/distance/src/listed/uplink.rs forgets that when it gives the anchor up.
The next hop's first replies have met the queue, and become the new least. The credits rise by half of the queue, and the margin ends after its minute.

## The fix

With nothing vouched for, the hop is held to the dead anchor's least round trip. In the tester's script the member then read 1.4 to 1.9 ms late. The test is that of [35.1](35.1-silent-anchor-makes-a-link-a-queue.md).
