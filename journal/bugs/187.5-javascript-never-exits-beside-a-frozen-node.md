# 187.5: A JavaScript program that has left a frozen node does not exit

A model found it on real daemons of 8faa7a69.

The promise: `close()` ends a client.

A writer's node is paused. The writer moves on, has its order confirmed and is closed. Its program had not exited 45 s later, so a supervisor would never start it again. It showed in 4 of 4 runs under Node 20, and all 3 controls passed, in which the node is killed.

`Link.close` in clients/javascript/link.js calls the WebSocket's `close`, which waits for the node's answer with no limit, and the open socket keeps Node running. By the code, a subscriber and a reader of the tape do the same, and so does a node whose host has vanished, until TCP gives up.

**Fix.** Node's WebSocket is undici's, which publishes each request's socket on a documented diagnostics channel. The library marks its request with one more protocol, which a node ignores, and destroys that socket as it closes. It calls `terminate` on a class that has one. This needs Node 20.16, and an earlier one behaves as before.

A dispatcher of our own would reach the socket too, but its interface changes between undici's releases. Speaking WebSocket over `node:http` would be a second implementation of that protocol. Rust, Python and the commands drop their sockets.

**Test.** `test_every_client_moves_to_its_next_node_and_no_order_is_lost_doubled_or_out_of_turn` waits for every program to exit beside the frozen node.
