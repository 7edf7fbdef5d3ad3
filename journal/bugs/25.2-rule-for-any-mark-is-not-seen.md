# 25.2: A routing rule for any mark is not seen, and the host says `fair`

The fourth fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It is a way round the fix of 5.8, and shows at d957075 too.

## The promise

docs/running-a-node.md says that a node is `degraded` if a multipath route or a firewall's mark picks its uplink.

## How it shows

A host has the rule `not fwmark 0/0xff table 52`, and its firewall marks the datagrams for one peer. They take an uplink that is 15 ms longer, so that peer reads 15 ms late. The node says `fair`. With `fwmark 1` it says `degraded`.
It also stays `fair` with `fwmark 0/0xff table main` before a rule for all, with a mark's rule that names a `dport`, and with a `dport` rule whose table has a multipath route. Only the verdict was looked at for those.

## The cause

`Routes::marks` in crates/sys/src/host/routes.rs collects only the marks that rules name, and the kernel names none for a rule that compares with zero. `first_with_several_uplinks` asks with no destination port,
and asks for the whole entry only with no mark, so a multipath route in a mark's table is seen only if some hash falls on another hop.

## The fix

A rule that names no mark is tried with its mask. Every question to the kernel names the member's port, and the whole entry is asked for under each mark.

The node then says `degraded`. The peer is still late, as in 5.8. `a_hash_or_a_mark_that_picks_the_uplink_is_seen_until_a_rule_settles_it` in crates/node/src/uplinks.rs has three more cases for it. The tester's script passed.
