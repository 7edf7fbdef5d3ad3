# 187.1: A subscriber that began from now waits for a dead node

A model found it on real daemons of 8faa7a69.

The promise: "A confirmed order reaches every subscriber".

Node 1 of a firm loses its link and takes one more plain order. A subscriber then begins there, from now. Node 1 dies, and the subscriber moves to another node. It gets none of the orders that the firm's writers send through node 2, even those of a writer that opened later. No disk is lost, and the subscriber was shown nothing. It was watched for 15 s, and by the code it waits until node 1 is back or removed. Python, the command and JavaScript all showed it in 4 of 4 runs. They passed all 3 controls, in which they began before that order.

`Cursor::unread_before` keeps only the positions. `Stream::known_from` in crates/client/src/cursor/mod.rs, and `Cursor.unknown` in Python, then take all below the first recorded order for orders that were shown and forgotten. The next subscription names node 1 in `copies`, and `Withheld::first_copy` holds back every writer's order of the firm's other nodes. This is the wait of 111.3, in clients that do match copies. In one further run no node died. A subscriber that began while the tape had no quorum lost its connection, and then waited in the same way until the tape went on.

A cursor now goes by `unrecorded` alone, which is zero for one that began from now. It is the fix of [183.8](183.8-filtered-subscriber-waits-for-a-dead-node.md). Both libraries test it in `nor_are_those_before_a_subscriber_began`.
