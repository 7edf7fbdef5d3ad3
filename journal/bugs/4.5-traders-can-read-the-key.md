# 4.5 A trader could read its node's secret key

**Found by** the tester of traders' programs, a model.

**How it showed.** With the documented layout, a user who could publish through the Unix socket could also read `node.key`.

**Cause.** One group, `evencast`, both let the service read the key and let traders use the socket.

**Fix.** `join` gives the key to the service's user, with the mode 600. The package's upgrade does the same for keys in `/etc/evencast`. A node with a Unix
socket refuses a key that the socket's group can read, and so does `validate`. A second group for traders would have needed a new setting, and a change to
every trader's account. The cost is that a node which was laid out by hand needs one `chown` at the upgrade, which its error spells out.

**Tests.** `only_a_key_that_the_sockets_group_can_read_is_shared_with_traders` in the config crate, and
`joining_for_the_service_leaves_a_key_that_only_its_user_can_read` in `tests/operate/founding.rs`.
