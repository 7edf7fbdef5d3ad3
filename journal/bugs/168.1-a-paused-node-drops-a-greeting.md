# 168.1: A node took its own pause for a client that does not greet

**Found by** CI on a heavily loaded machine. The first TLS client of a new node got "the node closed the connection" in place of its welcome, in `test_an_engine_resumes_from_an_archive_as_from_a_node`. No order was at risk, since the client had sent none.

**Cause.** A client has 5 s to say who it is, and those ran on while the node stood still. The server reads a connection before it judges it, which saves a plain client whose hello is waiting. A TLS client cannot send its hello until the server has answered, so the server answered and then closed the connection.

A node's first handshake was the likeliest to meet this. It took 62 to 72 ms of processor time on the server's thread, because AWS-LC seeds its generator from the processor's jitter at the first use. Every other client waited meanwhile.

**Fix.** A connection's phase now ages by the server's ticks, so a pause of any length costs it half a second. That also holds for the core's time to answer a question, and for a closing connection. The generator is seeded before the node listens for TLS, and the first connection then takes 1 ms of that thread's time, in each of 8 starts.

**Test.** `a_pause_of_the_server_uses_up_no_clients_time_to_greet` fails without the fix. It also checks that a stranger who says nothing is still dropped. The early seeding has no test, since only a timing would show it.

| A real node is stopped for 5.5 s | Before | After |
|---|---|---|
| 30 ms into its first handshake | 3 of 3 fail, and two of them with CI's traceback | Not run, since the handshake is over by then |
| Between its accept and the handshake | 3 of 3 fail | 0 of 3 fail |

**What is not proven.** CI kept no log of that node, so its pause is inferred from the traceback. A client that stalled for 5 s, or a node that died, would look the same. Load alone did not bring the failure back in 364 starts.

**Wrong guesses.** The archive had not started yet. The changes that free a token's connection (c8b1077b, 42b6c313) close only connections that have been welcomed.

## A wrong test in the same run

`test_usage_names_the_heavy_firm_and_its_share` waited for one node's figures, stopped publishing, and then read another node's table. Each node closes its own window of two seconds, and in 2 of 12 runs the second table was still empty. The test now publishes until that table shows the load, and then checks both rows.
