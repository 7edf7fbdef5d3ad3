# 130.3: Just after a change of firm, a writer's order is shown under the former one

A tester, a model, found it in a record of real daemons, by comparing the `firm` that subscribers were shown with the tape's. Release 475c4788 has it too.

```sh
EVENCAST_FOUND=1 tests/record/load.py target/debug/evencast OUT seed=1301 nodes=5 seconds=120 rate=100 clients=few writers=1 faults=firm,firm,firm,kill,pause,wipe
```

**How it shows.** Of 50,045 copies that five subscribers were shown, 1,126 had the firm from before the change. At 475c4788, in a shorter run on that seed, 2,724 of 30,895 had.

- 649 were live orders at nodes with no fault. Each such spell lasted up to 0.36 s.
- 477 were at a node that had been cut off for 2.1 s, in the 0.8 s after its return.

No order that counted was shown twice or missed, in 42,385 checks. By the code, one can be doubled if its writer fails over, within such a spell, to a node that has just joined its firm.

**Cause.** A roster can come into force before every member has it. A node that has not heard of it sees no doubt, unless the writer opened under it or the rule of [130.1](130.1-an-older-writers-order-is-doubled-after-an-absence.md) applies.

## State
It is fixed from wire 5 on, by [notice of a change of firm](../notice-of-a-firm.md), which has the options. `nor_does_a_node_that_is_yet_to_hear_of_a_roster_that_has_just_come_into_force` in `crates/api/src/writer_facts.rs` tries every state of a node's tape and roster around a change, and `a_change_of_firm_takes_effect_once_its_notice_has_run_and_at_once_on_wire_4` in `crates/tape/tests/rules/writers.rs` holds the tape to the same instant.

The command above then gave the right firm for all 56,100 copies, through 25 faults, and `Once` held in 52,990 checks. Just before the fix, the same run had 1,337 of 42,860 wrong.
