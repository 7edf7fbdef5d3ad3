# 79.6: An empty `EVENCAST_LOG` silences the node

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it shows.** A container passes on a variable that its host has not set. The node then logs no warnings.

**Cause.** The parser takes an empty level for `error`.

**Fix.** An empty value counts as none.

**Test.** `an_empty_level_is_the_default` in `crates/node/src/logging.rs`.
