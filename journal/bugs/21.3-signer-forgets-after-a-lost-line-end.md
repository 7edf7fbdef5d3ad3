# 21.3: `sign` signs two rosters of one number, once its list has lost its last line end

The fifth tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `sign` refuses to sign two different rosters of one number, and tells a signer to back up and move `signer.key.signed` together with the key.

## How it shows

Both files are moved as text, as through a store of secrets or an editor, which drops each one's last line end. The key still opens. The signer signs a roster 2, and then another roster 2
without `--instead`, and both commands exit with 0. Signers who all did so could fork the venue by a slip.

## The cause

`remember_signing` in src/commands/operate/signing.rs appends to the last line, and later looks only at how lines begin. It passes over any line that it cannot read. By reading, a line
that a full disk has torn hides the next one in the same way, and a byte order mark hides the first.

## The fix

An entry counts wherever it stands in the list, and a new one always begins a line. `a_signer_remembers_what_it_signed_though_its_list_has_lost_a_line_end` in tests/operate/proposals.rs shows it. The tester's script passed.
