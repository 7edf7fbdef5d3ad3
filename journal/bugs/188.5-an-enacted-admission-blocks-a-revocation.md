# 188.5: An admission that was enacted is said never to have been, and `revoke` fails

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

A revocation overtook an admission, and the other signers then finished the admission in their own copy, as the manual says. At the proposer, the next `venue revoke` failed. It said that `proposal.toml` "was never enacted", and advised proposing the admission again, though the member was in the roster. Deleting the file is the cure.

It showed in 3 of 3 runs. All 3 controls passed, in which nothing overtook the admission.

**The cause.** `Open::read`, in src/commands/operate/proposing.rs, knows an enacted proposal only by its number and digest, which renumbering changes. By reading, a `revocation.toml` that an admission overtook does the same.

**The fix.** `Chain::enacted_as` knows a proposal by its changes, in any roster since the one that it follows. `revoke` and `remove` pass over each file that they cannot add to, and write `revocation.toml`, `revocation-2.toml` and so on.

**The tests** are `the_proposers_copy_of_an_admission_that_was_enacted_under_a_later_number_is_known_for_that` and `no_old_file_makes_a_revocation_fail`, in tests/operate/urgent.rs.
