# 188.3: A script's edit of an exported file removes a member that has joined since

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

The manual lets "you or your script" edit a file from `venue export --editable`, and `venue from` refuses one that would undo a later roster. A file that had lost its comments, as it does in most TOML libraries, was taken without that check. The edit changed one rule, and the roster also removed a member that had joined since the export. An only signer enacts that at once, and the id can never be used again. Several signers would see the removal in their review.

It showed in 3 of 3 runs. All 3 controls passed, with the comments kept. A byte order mark and CRLF line ends did no harm.

**The cause.** `exported_from`, in crates/config/src/signed.rs, finds the export's roster in a comment, and no comment means no check. By reading, such a file also brings back replaced signers, addresses and facts.

**The fix.** An export names its roster in the key `exported_from`, and the comment of older files is still read. A file that names signers and no origin may be as old as the founding, so it may undo no roster at all. Refusing every such file would have refused a trial's export too. An earlier release cannot read the new key.

**The test** is `an_exported_file_that_has_lost_its_comments_or_its_origin_undoes_nothing`, in tests/operate/proposals.rs.
