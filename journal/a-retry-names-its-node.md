# A retry says that it is one, and names its node

## The problem
A node knows an order by its id and bytes, and guessed the rest. It guessed that a match was a retry, so a new order could be told `confirmed` and never be published ([83.10](bugs/83.10-reused-id-is-confirmed.md)). It guessed that a retry which it could not find had never come anywhere, so a retry at another node counted twice ([184.1](bugs/184.1-retry-at-another-node-counts-twice.md)). Only the client knows either fact.

## Which orders may match
| Option | Verdict |
|---|---|
| Only an order that says that it is a retry, ever | It is one rule. But 0.5.0 promises that an order which is sent again within 90 s only gets its number, and programs rely on that: `publish --id` twice, or a WebSocket client that never learnt `retry`. They would be told `refused` of an order that counts, and might place it again |
| Answer an unmarked match with `unknown` alone | The remedy for `unknown` is a retry, which then matches. So the new order is told `confirmed` after all. The released libraries also wait for an acceptance or a refusal of each attempt, and can stall without one |
| **An unmarked order matches only what its own token has sent in the last 90 s, since the node's start** | The node then knows both the age and the sender, and guesses nothing. Any other is `old_id` |

Within that window, the same id and bytes are the same order by definition. A node that asks for no token has one sender, so its programs must not share ids. A marked retry under an id that its trader has used before can also match the earlier order, since nothing else tells the two apart.

A program of 0.5.0 may send an order again across a restart with no mark, and would take `refused` to mean that it does not count. The first draft told it just that, as a run of the released `publish --id` showed. So the node now says `unknown` first, and then refuses. A released library stops at the first, and counts the second as its attempt's answer. Today's libraries mark every resend, so they go by the refusal. An old client whose order was really new, and which then retries it, still gets the earlier order's number.

## Which node may publish a retry
| Option | Verdict |
|---|---|
| Search every publisher's orders, and refuse on a match | It misses the likeliest case. The first node has died with the order on its disk, and publishes it when it returns. It also reads up to 1.8 million orders for each search, at the full rate |
| Have the tape void the second copy | It needs a new wire, and every clerk would remember 90 s of ids. Writers do this already, with a number in place of that memory |
| **The retry names its first node, and any other only refuses** | It needs no state. A retry that names none is looked up, and is unknown if it is not found |

The cost falls on retries that name no node: those of the released clients, and those under a trader's own id from another process, without `node`. If their first attempt never came, they now end as unknown, where they were published. A venue that has never had a second member is exempt.

## Where the node goes in an id
`retry_of=error.id` and `--retry ID` must work from another process, so a library's id holds its node.

- Keeping the old tag leaves 48 random bits. At 20,000 orders a second at one node, two ids would then collide about once in 16 days, by arithmetic. And the released libraries' ids would name nodes at random.
- A counter in place of random bits would let another token guess the next id.
- So there is a new tag of 24 bits, beside 56 random bits, the seconds and the node. That gives one collision in 11 years at that rate, and the second order is then refused unless its bytes are the same. One random id of a trader's in 17 million looks like a library's. At worst its retry ends as unknown.

In Rust, a program may read `Submission::id` before it submits, to write the id down. That id must not change, so it is drawn at its first use, and names no node if it was read first. That costs one allocation for each order. A publisher with several endpoints names none either, since it does not yet know where the order will go, and never published a retry anyway.

## A cost that was avoided
A marked retry that the core does not know starts a search of the node's whole log, and later orders wait behind it. Marking every resend would have added that after each lost connection. The core knows every id of the last 90 s, so a retry that names this node and says that it is younger needs no search.

## A wrong turn
The libraries remember the node of each order that ended as unknown, and that looked like the node to name. But a retry that was sent to the wrong node also ends as unknown, and its second try would then have named that node. They now keep the first attempt's node apart.
