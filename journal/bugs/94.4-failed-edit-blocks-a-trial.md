# 94.4: A failed edit makes a trial refuse every other (open)

A tester, a model, found this on real daemons and commands.

- **Promise.** In a trial from `venue new`, the command signs each edit with the key beside the file.
- **How it shows.** `venue reseed` fails on a full disk. Once there is room, it says that the venue file "may be out of date", which is false, and asks for `--instead`, which only `venue sign` has.
- **Cause.** `sign_alone` in src/commands/operate/trial.rs notes the roster as signed before it writes the venue file. The note fits in its file's last page, and stays though the roster never left the process.
- **Script.** tests/open_bugs/operator_finds/failed-edit-blocks-a-trial.py shows it. Its control leaves room on the disk.

## State

It is open, and no fix has been tried. The script and its control each held in 20 runs of 20.
