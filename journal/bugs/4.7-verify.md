# 4.7 `verify` passed a revoked key, and rejected a new one

**Found by** the tester of the clients, a model.

**How it showed.** Beside a running node, `verify` passed a batch under a key that the signers had revoked, and refused one under a member's new key. A member that changed its
key while a proposal to remove it was open could disown its orders. Python refused some signatures that nodes accept.

**Cause.** A node keeps newer rosters in its data directory, and `verify` read only the venue file. A removal dropped a change of key that no roster had numbered.
OpenSSL checks signatures without the cofactor, and nodes by ZIP 215.

**Fix.** `verify` finds the node as the `venue` commands do, and says which roster it judged by. Python's `verify_batch` also reads the rosters of a node whose config
lies beside the venue file. Only files of release 0.2.0 can still hold unnumbered changes of key, and `submit` refuses a proposal that would drop one. Python checks a
signature that OpenSSL refuses again, by the nodes' rule, in 40 lines of plain arithmetic. Bindings to the nodes' own library exist, but would have added a compiled dependency.

Having the node rewrite its venue file would have served every reader. But the unit keeps it from writing in `/etc`, where it could also replace its key and config.

**Tests.** `the_rosters_that_a_node_beside_the_venue_file_has_heard_of_count` in both clients' tests, the shared vector `odd-signature.batch`, and
`a_stale_proposal_cannot_disown_a_key_that_its_member_took_by_itself` in the roster crate.
