# 130.3: Just after a change of firm, a writer's order is shown under the former one (open)

A tester, a model, found it in a record of real daemons, by comparing the `firm` that subscribers were shown with the tape's. Release 475c4788 has it too.

```sh
tests/record/load.py target/debug/evencast OUT seed=1301 nodes=5 seconds=120 rate=100 clients=few writers=1 faults=firm,firm,firm,kill,pause,wipe
```

**How it shows.** Of 50,045 copies that five subscribers were shown, 1,126 had the firm from before the change. At 475c4788, in a shorter run on that seed, 2,724 of 30,895 had.

- 649 were live orders at nodes with no fault. Each such spell lasted up to 0.36 s.
- 477 were at a node that had been cut off for 2.1 s, in the 0.8 s after its return.

No order that counted was shown twice or missed, in 42,385 checks. By the code, one can be doubled if its writer fails over, within such a spell, to a node that has just joined its firm.

**Cause.** A roster can come into force before every member has it. A node that has not heard of it sees no doubt, unless the writer opened under it or the rule of [130.1](130.1-an-older-writers-order-is-doubled-after-an-absence.md) applies.

| Option, none of them built | What it takes |
|---|---|
| Each batch names its publisher's roster, and a node that lacks that one waits | A change of the wire. The publisher can lack the roster too, but the copies would match |
| A change of firm takes effect some seconds after its roster does | A change of the tape's rules. It would end both kinds above |
| Every writer's order waits while the tape names a roster that the node lacks | It would only shorten the spell, and delay live orders at every change of roster |

## State
It is open. `nor_does_a_node_that_is_yet_to_hear_of_a_roster_that_has_just_come_into_force` in `crates/api/src/writer_facts.rs` is expected to fail, and the record's check `Firm` fails under the fault `firm`.
