# 212.2: `doctor` and `validate` pass files that the service cannot read

A model found it while it [restored a node from a backup](../testing-hosts-as-operators-have-them.md). Root had copied the files back without their owner. Both commands passed them, and the node then named one unreadable file at each start.

**The cause.** The manual says to run both as root, which can read anything.

**The fix.** Run by root on a config in /etc/evencast, both judge the modes of the config, of each file that it names and of their folders for the user `evencast`. They name all that are closed to it at once. A post and an archive get the same check. A file with an access list is passed, since its mode does not tell. The data directory is left out, since systemd gives it to the user at each start.

To read the files as that user would be more exact. But the tests run in a namespace with one user, so nothing could have shown that it works.

**The test** is the end of the founders' test with a config in /etc/evencast, in tests/operate/founding.rs.
