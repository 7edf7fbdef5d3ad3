# 210.12: A JavaScript program that stalls while it connects blames the node's silence

A model found it when six copies of a shared case ran on one busy core. In two of them the JavaScript writer failed to open, as "the node has said nothing for 3000 ms". Nobody retries a first connection.

**Cause.** The limit of silence counted the program's own stalls, such as Node's loading of its WebSocket. It is [29.11](29.11-long-stall-passes-for-a-silent-node.md) again, before the greeting.

**Fix.** Each look at a connection that has yet to be taken adds at most 250 ms to its silence. So a node that hangs is given up later in a hidden tab, but the others are dialled meanwhile as before.

**Test.** `a_stall_of_the_program_does_not_pass_for_the_silence_of_a_node_that_it_dials`, in `scripted_node.mjs`.
