# 188.3: A script's edit of an exported file removes a member that has joined since (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/a-scripts-edit-removes-a-newer-member.py) shows it.

The manual lets "you or your script" edit a file from `venue export --editable`, and `venue from` refuses one that would undo a later roster. A file that had lost its comments, as it does in most TOML libraries, was taken without that check. The edit changed one rule, and the roster also removed a member that had joined since the export. An only signer enacts that at once, and the id can never be used again. Several signers would see the removal in their review.

It showed in 3 of 3 runs. All 3 controls passed, with the comments kept. A byte order mark and CRLF line ends did no harm.

**The cause.** `exported_from`, in crates/config/src/signed.rs, finds the export's roster in a comment, and no comment means no check. By reading, such a file also brings back replaced signers, addresses and facts.

**A proposed fix.** Write the origin as a key, and refuse a file that names signers but no origin. Go on reading the comment in older files.
