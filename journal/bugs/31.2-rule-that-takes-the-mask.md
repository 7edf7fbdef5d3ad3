# 31.2: A rule for any mark is still not seen if another rule takes its mask

The fifth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a narrow way round the fix of 25.2.

## The promise

docs/running-a-node.md says that a node is `degraded` if a multipath route or a firewall's mark picks its uplink.

## How it shows

The host of 25.2 has one more rule, `fwmark 0x80/0x80 table main`, before `not fwmark 0/0xff table 52`. The marked peer reads 15 ms late, and the node says `fair`. It showed in 2 runs of 2. Without the earlier rule it says `degraded`.

The node also stays `fair` under each of these. Only the verdict was looked at.

- `fwmark 0/1 table main` and `fwmark 0/2 table main`, before a rule for all.
- `tos 0x10 table 52`, with or without a mark. The test's namespaces may not rewrite a packet's DSCP, so no skew was measured.
- A group of next hops while `net.ipv4.nexthop_compat_mode` is off, which 5.8 names and the README does not.

## The cause, before the fix

`Routes::marks` in crates/sys/src/host/routes.rs tries one mark for each rule, and an earlier rule can catch that very mark. No question to the kernel names a TOS.

## The fix, and what is left

The node also tries each mask without the bits that other rules name, and all the masks together. The tester's script then passed, with the node `degraded`.
`a_hash_or_a_mark_that_picks_the_uplink_is_seen_until_a_rule_settles_it` has both sets of rules.

It still tries only a few marks, so rules can be written that hide one. It also tries each TOS that a rule names, in `a_rule_by_tos_is_seen_until_a_rule_settles_it`.
A group of next hops without the compatibility mode is seen too: the route gives only the group's number, so the node asks the kernel for that object. The same test holds it.
