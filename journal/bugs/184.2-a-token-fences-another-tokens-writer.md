# 184.2: A token fences another token's writer

A model that audited the promises of 8faa7a69 found it.

**How it showed.** Two nodes of one firm each had one token, with the default limits. The token `intern` opened the writer `desk`, published as it, and fenced the real one.

**Cause.** A token that lists no writers could be any, if no other token in its own config could publish. But a firm's nodes share their writers, and a node does not know the others' tokens.

| Option | Verdict |
|---|---|
| `token add` writes `writers = [NAME]` | Every config that exists, or is written by hand, keeps the fault |
| A token is always only the writer of its own name | It is the simplest rule. But it stops the writers of a node that shares them with nobody, which gains nothing by it |
| **A token is alone only at a node that no roster has named for a firm** | It mends old configs too, and changes only those that had the fault |

**Fix.** The last of those. It goes by every roster so far, since a node that leaves a firm still writes as that firm until the tape has taken notice. The cost is that a firm's one token must list its writers, unless they have its name. A writer under another name is turned away when its node joins a firm.

**Test.** `a_nodes_only_token_is_just_its_own_writer_once_the_node_is_in_a_firm`, in `crates/api/tests/server/tokens.rs`.
