# A library for browsers

A browser's WebSocket can set no header but its protocols, cannot be paused, and hides why it failed. JSON's numbers also round a time in nanoseconds. So the token goes in a protocol, a reader that is 64 MB behind closes its socket and opens another later, and long numbers are read as text before they become `bigint`s.

The tape and the writer need few rules, since the tape decides every outcome. The writer has no understudy, so a blocked event loop lets its lease lapse.

We also wrote a subscriber that kept to one connection, in the belief that the node then sees to repeats. It does not. The node holds a writer's second copy back until the first is settled, but then shows it unmarked, and our first test of a failover saw orders twice. Marking them in the library would be a third copy of those rules, so that subscriber, which is in 719cc6e1, was dropped. [Bookmarks](bookmarks.md) replaced it.
