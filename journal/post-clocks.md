# The clocks of posts

## The problem
A post needed a bound of 500 us, and stood down otherwise. Three things showed that this was both too strict and not safe.
- No public NTP sample met it. chrony's default polling leaves the kernel's figure up to 17 minutes old, and a post that started in
  between stood down for that long.
- A clock that was 8 ms fast passed as "within 13 us" under systemd-timesyncd, which writes a bound of zero.
- A migrated virtual machine lost 15 ms on both of its clocks, so no step showed. Its post's peers read 15 ms early, and it said `fair`.

## Late by the bound
| Option | Catch |
|---|---|
| An instant is a time on the owner's clock, and a post waits for both bounds | The owner's own peers and a post's can then be four bounds apart: 8 ms with clocks good to 2 ms. Not built. |
| **An instant is a true time, and every host waits for its own bound** | Built. Hosts are at most two bounds apart. The owner names each instant early by its bound, so that its own copies are late too. |
| Correct each post by the delays to its owner | That is half a round trip again, which posts exist to avoid. |

With every clock off by anything up to 2 ms, 1,000 simulated `routed` nodes with 80 posts had a head start of 4.4 ms at p99. The limit is
now 100 ms, past which a stand-in on another continent does as well. A host with no bound still stands down, since there is nothing
to be late by.

## Where the bound comes from
The kernel's figure is the daemon's last word plus 500 us for each second since. A process that has seen it being set can take that
growth off, but one that has just started cannot: a minute after a poll that gave 0.1 ms, it reads 30. So the daemon now asks chronyd itself. That is
also the only way to test against a real chronyd, since one that leaves the machine's clock alone writes nothing to the kernel. The
request is a few lines, which seemed less to carry than a library for all of chrony's commands.

A daemon that writes zero leaves a figure that is a whole number of the kernel's steps, at every reading. A true bound is such a number
once in 500 polls, and the host then stands down until the next.

## Seeing a clock move
When a post's clock gains, the way there seems longer and the way back as much shorter. My first rule took the move to lie between what
the two ways say, whatever their sum. That is right as long as delays only grow, and so no queue could hide a move. A test with a queue one
way and a shorter route the other way then gave a false move of 18 ms, and real routes change both ways at once. So a move is now
believed only while the sum stays, and a sum that has changed for 3 s becomes the new base. The price is that a move is missed if
a route changes in the same seconds.

An attacker can still fake one, by filling one way with a queue just as the other shortens. Under `all` a few posts were flagged,
probably for that reason. It can only make a host late, and only one whose link the attacker could fill anyway.

Nobody can tell whose clock has moved, so the answer must be safe either way. Most clocks decide, and on a tie the owner takes itself to be ahead.
Whoever is ahead waits. Aligning everyone with the slowest clock would have been fairest, but one host that smears a leap second would
then delay every order by up to a second.

A move must be forgiven in the end, since it may have been a correction. Forgetting at a steady rate follows a smear of 11.6 ppm only in
part, and the rest would have grown to 20 ms within three hours. So a move is forgiven once it has stood still for two of chrony's longest
polls, or at once if the bounds have shrunk by enough to explain it.

## What the change broke
Standing down had also cleared every booking after a step. Without that, a clock that stepped back 40 minutes made the owner book its
orders 40 minutes ahead, which a run of real daemons found. The desk of borrowed shares had the same fault.

## A move that queues feign
[Real daemons on a busy machine](unsure-tests.md) said that clocks had moved which had not. If the first delays hold a queue in one way, and a later queue stands in the other, the sum stays. When both had cleared, the smaller sum
passed for a new route, and the false move was kept for 35 minutes. After 30 s of random queues of up to 3 ms, 154 of 200 simulated pairs were left so.

Waiting before a move is believed would let a real one be early meanwhile. So a move is still obeyed at once, but it is taken back if the delays contradict it before the sum has stayed for 8 s. That left none of the 200.
The price is that a real move is lost if a route shortens within those 8 s.
