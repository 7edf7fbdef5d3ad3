# 142.2: `--standby` and `--lease` are ignored beside `--id`, `--retry` or `--fail-fast`

A model found it while [checking the fix](../checking-the-last-fixes.md) of [131.2](131.2-an-age-beside-an-id-is-ignored.md), whose cause it shares.

**How it showed.** `publish --standby --fail-fast`, with `--writer` forgotten, published at once as a plain publisher. Without `--fail-fast` it was refused.

**Cause.** clap waives a requirement that conflicts with an argument that is given.

**Fix.** All three of the writer's options name the same conflicts. No other option of the traders' or operators' commands requires one that has a conflict.

**Test.** `test_a_writers_option_is_never_ignored` in `clients/python/tests/test_commands.py`.
