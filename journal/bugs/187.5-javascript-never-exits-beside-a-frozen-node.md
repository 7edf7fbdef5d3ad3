# 187.5: A JavaScript program that has left a frozen node does not exit (open, no test in CI)

A model found it on real daemons of 8faa7a69. `tests/open_bugs/record_finds/javascript-never-exits-beside-a-frozen-node.py` shows it.

The promise: `close()` ends a client.

A writer's node is paused. The writer moves on, has its order confirmed and is closed. Its program had not exited 45 s later, so a supervisor would never start it again. It showed in 4 of 4 runs under Node 20, and all 3 controls passed, in which the node is killed.

`Link.close` in clients/javascript/link.js calls the WebSocket's `close`, which waits for the node's answer with no limit, and the open socket keeps Node running. By the code, a subscriber and a reader of the tape do the same, and so does a node whose host has vanished, until TCP gives up.

The standard WebSocket cannot be aborted. The library could call `terminate` where the class has one, and in Node pass a dispatcher whose sockets it can destroy. Until then a program must call `process.exit`.
