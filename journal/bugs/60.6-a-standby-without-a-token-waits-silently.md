# 60.6: A standby whose token is withdrawn waits in silence

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost, but the firm believes that it has a standby, and has none.

**How it shows.** Run a writer, and a standby with another token, in Python or with `evencast publish --writer z --standby`. Run `evencast token remove` for the standby's token, reload the node, and end the writer. The standby neither takes over nor says anything. It was watched for 10 s.

An open writer whose token is withdrawn gets `NotSent` with the cause, but its `ended` stays `None` after its lease has lapsed.

**Cause, in Python.** The wait in `Writer.__init__` never looks at `turned_away`.

**Fixed.** A writer that every node turns away now ends, with the cause. Only the open Python writer has a test.
