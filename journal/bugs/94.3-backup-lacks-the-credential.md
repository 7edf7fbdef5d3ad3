# 94.3: A node with a token does not start from the manual's backup (open)

A tester, a model, found this on real daemons and commands.

- **Promise.** running-a-node.md says to back up the key, the config, the venue file and any `posts.toml`.
- **How it shows.** After `token add`, a node that is restored from those files exits with "1.credential: No such file or directory".
- **Cause.** The list leaves out the credential that `token add` makes, and the certificate and key for TLS. Nor does it ask for a new backup after `token remove`, so an older config would let a withdrawn token in again.
- **Script.** tests/open_bugs/operator_finds/backup-lacks-the-credential.py shows it. Its control backs up the credential too.

## State

It is open, and no fix has been tried. The script and its control each held in 20 runs of 20.
