# 188.5: An admission that was enacted is said never to have been, and `revoke` fails (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/an-enacted-admission-blocks-a-revocation.py) shows it.

A revocation overtook an admission, and the other signers then finished the admission in their own copy, as the manual says. At the proposer, the next `venue revoke` failed. It said that `proposal.toml` "was never enacted", and advised proposing the admission again, though the member was in the roster. Deleting the file is the cure.

It showed in 3 of 3 runs. All 3 controls passed, in which nothing overtook the admission.

**The cause.** `Open::read`, in src/commands/operate/proposing.rs, knows an enacted proposal only by its number and digest, which renumbering changes. By reading, a `revocation.toml` that an admission overtook does the same.

**A proposed fix.** Take a proposal for enacted if a later roster has just its changes. Let no old file make `revoke` fail.
