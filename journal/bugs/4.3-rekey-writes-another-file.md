# 4.3 `rekey` wrote a venue file that no node reads

**Found by** the tester of the operator's tools, a model.

**How it showed.** With `--config`, `venue rekey` changed a leftover `./venue.toml`. The advice that it printed then overwrote the only key that the node's own file listed.

**Cause.** The command took the key from the config, and the venue file from the working directory.

**Fix.** Release 0.3.0 had made `rekey` a request, which swaps the key files only once a roster lists the new key. The choice of file was still wrong, as
[9.2](9.2-submit-writes-a-file-that-no-node-reads.md) showed for `submit`. Every `venue` command and `verify` now pick their files in `files.rs`. A config that is named decides
the venue file. If a config is only found, and another `venue.toml` lies in the working directory, the command asks which is meant.

**Tests.** `a_roster_is_submitted_to_the_file_that_the_node_reads` in `tests/operate/files.rs`.
