# 5.8: ordinary hosts and routers make peers read apart

**Found by** the hosts tester, a model, on real daemons and Linux routers at 44c44f3. 0.3.0 had already mended routers that send errors with a TTL of 255.

These are open, and no fix was tried. Each has a script in tests/open_bugs/hosts. The figures are from one run each of the tester's scripts on 0.3.0.

| Script | How it shows | The cause | What a fix needs |
|---|---|---|---|
| `uplink-chosen-by-port` | Peers read 9 ms apart, and the publisher says `fair` | Linux routes a raw probe with no ports, so it misses a rule that matches them | Each probe must be put on the next hop that its peer's copies take |
| `multipath-on-the-host` | Two peers at one address read 10 ms apart, both `on time` | The same, where the host hashes ports to pick an uplink | The same, and an anchor timed once for each uplink |
| `rewritten-ip-id` | A far peer reads 27 ms late, and `doctor` finds nothing | Half of a UDP probe's secret tag is its IP id, which the firewall replaces | Another place for that half. The checksum alone has 16 bits, which a member could guess |
| `time-daemon-slews` | Peers 135 ms apart read 10 ms apart for a second, as a slew begins | A slew stretches `CLOCK_MONOTONIC`, by which copies are held and probes timed | `CLOCK_MONOTONIC_RAW`, for which Linux has no timers or packet stamps |

AF_XDP on real drivers was not run again.
