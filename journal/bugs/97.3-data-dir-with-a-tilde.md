# 97.3: A `data_dir` that is empty or begins with `~` lands beside the config

A tester, a model, left this as [a lead](94-leads.md).

**How it showed.** `data_dir = "~/data"` made a directory named `~`, and an empty one meant the config's own directory. Either way the log was on another disk than the operator meant.

**Cause.** Only a shell expands `~`, and any relative path was joined to the config's directory.

**Fix.** The configs of nodes, posts and archives refuse both, with the line. If a daemon has already run there the config still opens, so no stored data is cut off.

## State

It is fixed. `a_data_dir_that_is_empty_or_needs_a_shell_is_refused_unless_a_node_has_run_there` in crates/config/tests/files.rs failed before the fix.
