# 3.15: dead connections locked traders out, and clients did not find their node

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

When 150 subscribers changed their address, the old connections filled the node's 256 places. A publisher did not follow a balancer to another node. A
client that reconnected to a port in the kernel's own range was joined to itself, and ended.

## The cause

The kernel retransmits for a quarter of an hour. A publisher kept to its first node even with nothing outstanding. A client took its own hello for
nonsense from a node.

## The fix

The node drops a connection whose peer has answered nothing for 10 s while being sent to again and again. `TCP_USER_TIMEOUT` was rejected, since it
also resets a client that has only stopped reading.

A publisher follows its address once no open order is in doubt, and never sends the retry of an unknown order to another node. A client that finds
itself at both ends of a socket resets it and tries again.

## Tests

`a_publisher_follows_its_address_to_another_node_but_an_order_in_doubt_does_not` in both libraries. test_connections.py in clients/python/tests plays the other two in a
network namespace.
