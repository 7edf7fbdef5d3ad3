# 94.4: A failed edit makes a trial refuse every other

A tester, a model, found this on real daemons and commands.

- **Promise.** In a trial from `venue new`, the command signs each edit with the key beside the file.
- **How it shows.** `venue reseed` fails on a full disk. Once there is room, it says that the venue file "may be out of date", which is false, and asks for `--instead`, which only `venue sign` has.
- **Cause.** `sign_alone` in src/commands/operate/trial.rs notes the roster as signed before it writes the venue file. The note fits in its file's last page, and stays though the roster never left the process.
- **Script.** A script, since replaced by the test below, showed it. Its control leaves room on the disk.

## State

It is fixed. If the venue file cannot be written, and still lacks the roster, the command takes its note back. The list stays locked until then. Writing the note last would have been simpler, but a crash could then leave a roster in force that the key does not remember.

A command that is killed between the two writes still leaves its note, since nothing then shows whether the roster got out. The refusal now names the commands that can go on from there.

`an_edit_that_a_full_disk_has_failed_holds_up_no_other` in tests/operate/trials.rs failed before the fix.
