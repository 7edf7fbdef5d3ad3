# 184.3: A reload that the node refuses keeps a removed token, in silence

A model that followed the changelog's upgrade from 475c4788 to 8faa7a69 found it.

**How it showed.** The upgrade's first step wrote the key `writers` into the config of a node that did not know it. From then on that node refused every reload. `token remove` and the unit's reload both succeeded, and the token went on publishing.

**Cause.** There were three. The unit checked the file with the installed command, and never asked the running daemon, since SIGHUP has no answer. The daemon took a config whole or not at all, so any fault kept every token. And the changelog had the key written before the node was upgraded.

**Fix.** A daemon that cannot use its config still withdraws the tokens that it no longer lists, as long as the file is TOML. The units send SIGHUP first, and then run `validate --in-use`. That fails unless the daemon answers to the config's credential, reports no fault in its config, and shows the digest of the config's tokens. Archives and posts had the same units, and are mended too. The changelog's step is now done while the node is stopped.

| Option | Why not |
|---|---|
| Read only `config_error` after the signal | It cannot tell a reload that worked from one that has yet to happen, as when the daemon's disk hangs. It is used, after 1 s, for a daemon that shows no digest |
| Count the reloads, before and after | A changed credential cannot ask before |
| Have the daemon ignore unknown keys | A misspelt limit would then allow everything |

**Costs.** A reload now fails if a changed setting needs a restart, and says so after 5 s. A daemon that listens only with TLS is not asked, since the command does not know the name in its certificate. It prints a warning, and still fails on a bad file.

**Test.** `a_removed_token_is_withdrawn_whatever_else_the_node_refuses_and_the_units_reload_fails_unless_all_is_in_use`, in `tests/operate/hosts.rs`.
