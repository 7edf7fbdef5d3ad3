# 110.1: Clerks that are named while one is down never go short-handed (open)

A tester, a model, found this on real daemons at e639d2bf, while it tested the fix of [107.3](107.3-short-handed-clerks-stop-an-upgrade.md).

- **Promise.** Five clerks go on if one key is revoked while another clerk is down, unless a member runs 0.4.0.
- **How it shows.** One clerk of four stops. The signers name five clerks, among them that one and three new ones, and the tape goes on. They then revoke the key of a running clerk. No order is confirmed in 60 s, though no node runs 0.4.0. `status` says that the tape "needs 4 of its 4 clerks". With only one or two new clerks, the tape went on.
- **Cause.** This is read from the code. `Hearsay::may_go_short_handed` needs a claim from every clerk in office, and claims go only to clerks. So a new clerk never hears from one that was already down. The old clerks have that word on their disks, but do not pass it on.
- **Script.** `tests/open_bugs/core_finds/new-clerks-never-go-short-handed.py` showed it in 3 of 3 runs, and its control passed in 2 of 2. A build from before the fix of 107.3 passed in one run.

## State

It is fixed on wire 5, where no node of 0.4.0 can run, so the clerks go short-handed without any member's word. Any member could also forbid that, by claiming to run 0.4.0, and no longer can. The test is `on_wire_5_they_do_whatever_any_member_says`.

On wire 4 it is not fixed, and `clerks_that_were_named_while_one_was_down_go_short_handed` in `crates/node` is expected to fail.

A fix for wire 4 was built, and it worked in virtual time. A claim of reach also said whether its sender might go short-handed when it was last a clerk. A clerk with no word of its own on its disk took that from a third of any committee. The test then passed, the tape still waited if the absent clerk ran 0.4.0, and the seeded and exhaustive tests of the tape passed. It was left out because it adds a field to the wire, and no tester had tried it on real daemons or with mixed releases.
