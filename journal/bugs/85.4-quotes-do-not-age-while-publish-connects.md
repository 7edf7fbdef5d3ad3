# 85.4: a pipe's quotes did not age while `publish` connected

A tester, a model, found it on real daemons while trying to break the fix of 81.14. It is fixed.

**How it showed.** A writer's spare node hung, so the command was slow to connect. Quotes that had gone stale in the pipe meanwhile counted.

**Cause.** The command began to read its input only once it had connected.

**Fix.** With `--expires-in`, it reads a pipe from its start.

**Test.** `test_quotes_age_while_the_command_connects` in `clients/python/tests/test_quotes.py`.
