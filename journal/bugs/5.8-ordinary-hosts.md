# 5.8: ordinary hosts and routers make peers read apart (open)

**Found by** the hosts tester, a model, on real daemons and Linux routers at 44c44f3. 0.3.0 had already mended routers that send errors with a TTL of 255.
The figures are from one run each of the tester's scripts, on a crowded machine. They ran at a raised priority, since without it the slew's control failed too, by 100 ms.

## A time daemon slews the clock
Copies were held and probes timed by `CLOCK_MONOTONIC`, which a time daemon can run a tenth fast or slow. A preloaded library imitated chrony's limit of 83,333 ppm, with peers 135 ms apart.

| The worst five orders in a row were read apart by | Before | After |
|---|---|---|
| Clock slewed fast | 10.3 ms | 0.5 ms |
| Clock slewed slow | 12.3 ms | 2.7 ms |
| No slew | not run | 1.8 ms |

A node's monotonic clock is now `CLOCK_MONOTONIC_RAW`. Linux has no timers or packet stamps on that clock, so both are converted.
A sending thread sleeps seven eighths of any wait of over 1 ms and then looks again, so that a slow timer can overrun only the last millisecond, by about 0.1 ms.
A stamp's age is corrected by what the slewed clock gained since the socket was last empty. Steps are still told by `CLOCK_MONOTONIC`, so a slew voids no stamp.

It has these costs, which follow from the code and were not measured:
- A sender wakes up to three more times in a wait of 140 ms, and reading both clocks takes four calls where it took three.
- The core thread's timer is converted once. During a slew it is late by that share of its wait, or early, and then the thread spins for the rest.
- Posts and their owners take a slew of over 100 us and 200 ppm between two readings for a step, and allow for it for 65 s.
- A hello's time drifts with the crystal. After a long run on a fast one, a restarted node may need the handshake's retry, as after a clock that was set back.

The lab stays on `CLOCK_MONOTONIC`, because its machines learn the first one's offset from the wall clock only once. No real time daemon was run.
The tests are `holds_are_counted_on_the_clock_that_no_time_daemon_slews`, `naps_end_on_time_though_timers_run_a_tenth_fast_or_slow` and `a_slew_either_way_is_taken_out_of_a_stamps_age`.

## A host picks its uplink by port
Linux routes a raw probe with no ports, so it missed a rule that matched the node's port, and a multipath hash that took ports in. Probes timed one uplink while copies took another, and the publisher said `fair`.
Before each probe the node now asks the kernel for the route of the UDP socket's datagrams, and for the probe's own. Only if they differ is the probe put on the datagrams' link and gateway.

| Two peers read apart by | Before | After | With one uplink |
|---|---|---|---|
| A rule that matches the port | 9.2 ms | 0.1 ms | 0.1 ms |
| A hash of the ports, over uplinks 10 ms apart | 10.1 ms | 4.9 ms | 0.0 ms |

The 4.9 ms are what an asymmetric route costs (5.13): in that rig all replies come back by the quick uplink, so half of the difference is not seen.
The fix costs two netlink queries for each probe. Nodes whose copies go straight on the link make none: those copies are routed with no ports, as probes are, and so are copies from another port.
The test is `a_probe_takes_the_gateway_that_a_rule_gives_to_the_nodes_port`.

Three things were left, by the code. An echo has no ports, so under a hash it may still take another uplink than a peer's copies, and an anchor is not timed once for each uplink.
A node that sends on the link ignores the rule, but falls back on its UDP socket for a peer with no usable next hop, and that peer's probes do not follow. An uplink that a firewall's mark picks is not looked up.

## A firewall rewrites IP ids
A far peer read 27 ms late. Half of a UDP probe's secret tag is its IP id, which the firewall replaces, so no error matched its probe.
A probe's padding now repeats that half. Once a prober has seen an error with the right checksum and target and another id, it pads every datagram. The tester's script then had peers 0.1 ms apart.

Matching by the checksum alone was not built, since a member could guess 16 bits. Padding every probe from the start would have changed the branch by which each reply comes back, on every host, for the sake of a few.
Routers that quote only 28 bytes still seem silent to such a host, so the members behind them are late, and `doctor` still does not name the firewall.
The test is `a_firewall_that_replaces_ip_ids_costs_one_probe_and_half_a_tag_ends_none`, and `a_router_that_quotes_28_bytes_is_heard_behind_a_firewall_that_replaces_ip_ids` is expected to fail.

AF_XDP on real drivers was not run again.

## A host that cannot tell its uplink
After the fix for uplinks, `multipath-on-the-host` had peers 5 ms apart in one run and 10 in the next, while the publisher said `fair`.
Twice a second a node or a post now asks the kernel, for 64 members in turn, whether the route has several next hops, and whether any mark that a rule names would change it. If so it is `degraded`, and says how to give its address one next hop.
Among 4,000 members a lap takes half a minute, but a default route shows at the first look.

The kernel cannot be asked what mark a firewall will give a packet. So a host whose marks never touch the node is `degraded` too, and so is one whose uplinks are equally long. The same rule cures both.
A rule that matches every mark but one is seen by that one.

All probes and copies are now [put on one next hop](35.2-own-port-is-late-under-fair.md#the-fix), which is the first that is up and has answered ARP. In `multipath-on-the-host` two peers then read 0.0 ms apart, against 10.1, in one run of each.
Copies use only one uplink's bandwidth, and a gateway that answers ARP but forwards nothing now loses all of them, where it lost a share. A node that sends on the link follows a rule for its port too.
The node still says `unknown`, because a firewall that changes a packet's mark or TOS has the kernel hash it afresh, and the node cannot see that.
The test is `a_hash_or_a_mark_that_picks_the_uplink_is_seen_until_a_rule_settles_it`.

## A whole secret in 28 bytes
Two ways were weighed, and neither was built. The UDP length could carry eight more bits, but routers mangle the lengths that they quote, and a length picks the reply's branch.
A probe could be matched by its checksum until the first wrong guess. A colluder would then forge one reply in 65,536, which is one a day at each router, and a fall counts at once.

## State
- The slew, a rule by port and the skew of a hash are fixed.
- For a firewall's mark, no fix is possible through the kernel's routing. The firewall picks the uplink after the node's last act, and may do so at random. Only a packet socket gets past it, and that would overrule the operator's firewall and its address translation. tests/open_bugs/fairness_finds/mark-picks-the-uplink.py shows it.
- With rewritten IP ids, a quote of 28 bytes keeps only 16 secret bits of a probe that takes a copy's route. No safe way to match it is known, and none was built.
