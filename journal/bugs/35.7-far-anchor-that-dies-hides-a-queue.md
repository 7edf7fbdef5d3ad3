# 35.7: When a distant anchor falls silent, a shorter queue passes for distance

The sixth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a case of 31.7 that the fix of 35.1 opened again.

## The promise

docs/threat-model.md says that a queue in a publisher's uplink is beaten once it has been seen.

## How it shows

The sender's last link is truly vouched for as 0, and its anchor as 15 ms. A member on its router holds a queue of 28 ms in the uplink, and is rightly held back. Then the anchor stops making ICMP.
With the first form of the fix of 35.1, the member read 10 to 11 ms early a minute later in 3 runs of 3, and the sender said `degraded`. While the anchor answers, it is 2 ms late.
It was not early at 48c3693 in 2 runs of 2. At 8dbe794 it read 30 ms early in 3 runs of 3, mostly under `fair`.
On a later build of the fixer's it was not early in one run with a last link of 0, nor in one with 50 us. That was probably the build with the attempt below.

## The cause

This is by reading. `Uplink::handle_check` in crates/distance/src/listed/uplink.rs holds the next hop to the dead anchor's length, so the hop's queued replies pass for an empty link.
The fix now holds the hop to the last link if that is over 0. It cannot tell a last link of 0 from one that is not stated.

## The attempt

The fixer gave `Exit` a flag that says whether the roster states the link's length, and held the hop to a stated length even if it is zero. The member then read 0.1 to 1.7 ms late in one run of the script, and the scripts of 31.7, 35.1 and 35.3 still passed.
So did every attack test and the rehearsal. It was ready only after the code had been frozen for the release's last check, so it was not in that release.

## The fix

The attempt was made again after that release, and kept. `a_silent_anchor_neither_makes_a_queue_nor_hides_one` now has a link that is stated as zero, and the script is gone. It was not run again on real routers.
A site that states no last link at all still holds the hop to the anchor's length, which is a case of 31.7.
