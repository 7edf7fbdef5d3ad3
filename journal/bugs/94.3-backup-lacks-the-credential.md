# 94.3: A node with a token does not start from the manual's backup

A tester, a model, found this on real daemons and commands.

- **Promise.** running-a-node.md says to back up the key, the config, the venue file and any `posts.toml`.
- **How it shows.** After `token add`, a node that is restored from those files exits with "1.credential: No such file or directory".
- **Cause.** The list leaves out the credential that `token add` makes, and the certificate and key for TLS. Nor does it ask for a new backup after `token remove`, so an older config would let a withdrawn token in again.
- **Script.** A script, since replaced by the test below, showed it. Its control backs up the credential too.

## State

It is fixed. The manual's list now has the credential and the files for TLS, and asks for a new backup whenever one of its files changes. `a_node_with_tokens_and_tls_starts_from_the_backup` in tests/operate/manual.rs restores only what that paragraph names, and failed before.
