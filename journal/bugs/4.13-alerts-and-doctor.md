# 4.13 Alerts stayed silent, and `doctor` blamed the wrong thing behind a NAT

**Found by** the testers of ordinary hosts and of the operator's tools, both models.

**How it showed.** `EvencastGap` did not fire after an outage of over ten minutes, and no rule named `roster_agreed`, `roster_alarm` or `peers_narrow`. The manual's
steps to move a member failed in a signed venue. A node in a container never joined if its port was mapped while peers were already calling, and `doctor`
advised a mapping that was there.

**Cause.** A node counts a gap at its start, before the first scrape, so `increase` saw a series that had always been 1. In the last case, the host tracked the peers'
flows as its own, and gave the container's datagrams another source port.

**Fix.** Release 0.3.0 had added `venue move` and the rule for `roster_alarm`. The rules for gaps, forks and damage now also fire for any count at a node that
has only just started, and two rules are new.

From inside, a stale flow looks just like a missing mapping, because the translator turns every answer back. So the node's own `doctor` names both causes. A peer's
`doctor` sees the wrong source port in the hellos, and names the member. It watches for two seconds, and a node that has called in vain for long calls only every four, so one run can miss it.

Two smaller things from the same report are as they were. `venue remove` takes the comments above a member's table with it. A pinned prefix with no facts may
still be wider than /16, as files of both releases may have it, and `sign` asks the provider about it.

**Tests.** `a_peer_whose_translator_gives_it_another_port_is_named` in `tests/operate/doctor.rs`. `packaging/alerts.test.yml` is for `promtool test rules`. It passed
with promtool 2.42, and failed on the old rules.
