# 157.2: Shares bind only the nodes that heed their rations (open, no test in CI)

This is known from the code. Assessors [divide a firm's ration among its nodes](../shares-of-a-node.md#what-one-firm-may-take-of-the-venue), but the venue's rate and the intake's turns go by node. So a firm that alters its nodes can send more with each node that it has. `evencast usage` names it, and the signers can remove it.

**It has no test and no command**, since it has never been run. The testbed has no colluder that heeds no ration and owns several nodes as one firm.
