# 5.4: the sender's own queueing skews arrivals (open)

**Found by** the fairness, stress, hosts and public-reports testers, all models, on real daemons at 44c44f3. The figures are from single runs of their scripts.
0.3.0 had already mended the large batch that overbooked its link.

## A peer's catch-up
On a link of 100 Mbit/s, 144 of 1,203 live orders were read over 5 ms apart, and up to 185 ms, while a member caught up. Answers to fetches were paced by the core thread's time alone.
They now also keep to half of `sender.link_mbit_s`, and 3 of 1,203 were over 5 ms apart, the worst by 8 ms. A first slice within a peer's share still leaves at once, so that a repair does not wait, but it is charged.
On a link of under 1 Gbit/s a catch-up from one peer is slower for it. The test is `a_peer_that_catches_up_takes_about_half_of_a_slow_link`.

## One large burst
Of 1,000 orders of 4 KB that were written at once, up to all were taken, and the last came 0.3 to 1 s after its instant. The calendar said that it was full only once a batch was booked, which is after its sync.
Batches that wait to be booked now count too, by the least time for which they will fill the link. The last order of the median burst then came 0.19 s after its instant, and the rest were refused as `overloaded`.
The test is `of_one_burst_that_would_fill_the_link_for_a_second_only_the_start_is_taken`.

## Dead hosts on the LAN
With 50 of 100 hosts off, the kernel refused 61,979 of 237,402 copies. Linux holds 208 KiB for each address that ARP cannot resolve, and charges it to the socket.
Twice a second the node now reads which members are unresolved, and sends to them from another socket. The kernel then refused none of 237,600.
Not sending to them at all would have kept ARP from asking again. While any member is unresolved, each group of copies costs a lock and two allocations. For up to half a second after a host's return, it may still lose datagrams.
The test is `datagrams_for_unresolved_addresses_leave_by_another_socket_until_they_resolve`.

## A link that is slower than its setting
Behind a shaper of 10 Mbit/s, with the default setting, two peers read 6.4 ms apart while the publisher said `fair`. Copies queued below the system call, where the node did not look.
With `sender.link_mbit_s = 10` they read 0.2 ms apart, so the calendar was right once it knew the rate. The node now sees the queue, and says `degraded`.
**The skew is still open.** [Two attempts to learn the rate](../learning-the-link.md) cured it, and each made a node refuse orders on a healthy link, so they were undone. The tests of the verdict are in the sender's `drain`,
with `a_queue_for_the_link_degrades_the_node_for_five_seconds`.

## Open: a slow link past this host
A queue in the provider's router shows on no socket of this host, and tests/open_bugs/fairness_finds/slow-link.py shows that with `PAST=1`. Nor does one in a virtual machine's host, or a copy that a queue drops, which counts as sent.
Only the peers could tell, and any of them can lie about it.

They do tell, if they run chrony. With it on all three hosts and 25 s of orders, the publisher's polls proved a spread of 6.3 ms behind that shaper, which was the true one, and it said `degraded`.
So the false `fair` is left where too few members have a clock with a bound, or too few orders are large. I saw no cheap and safe way to end it there, and wrote none.
Timing a probe behind each burst would be a second estimator of the link, and [the first](../learning-the-link.md) failed twice.

## State
The catch-up, the burst and the dead hosts are fixed. For the skew behind a slow link, two real attempts failed. A publisher now [counts bursts](../pulses.md) of over 5 ms in its uplink, its own among them, which ends most of the false `fair`. With `PAST=1` and 20 orders of 4 KB a second, it said `degraded` from within the first hundred orders to the end of the fourth. Before, it said `fair` for all of the last two hundred. That is one run of each, and the peers read 6.4 ms apart in both.

`peers_read_together_behind_a_link_that_is_slower_than_its_setting` in testbed/sim is expected to fail. Simulated, two peers read 3.8 ms apart, and 0.1 ms with the right setting.
