# 183.7: A full bookmark forgets some of a busy member's orders (open)

It is what remains of [183.2](183.2-members-turns-spoil-every-bookmark.md), and a model found it while mending that.

A bookmark has 36 MiB for unconfirmed orders and 8 MiB for abandoned ones. When a part is full, the node halves what its largest holders have. If 600 colluders each abandon 2,000 orders, an honest member that loses its disk with 1,000 open orders keeps about half of them. A JavaScript subscriber then gets the other retries with no `repeat`. In 0.5.0 that subscriber could not resume at all.

A member may have 262,144 orders open, and a node cannot tell an honest loss of a disk from a staged one. Keeping all of 600 members' would take 4 GB, so no bookmark of a useful size can. Rust's and Python's cursors do keep them.

`a_bookmark_knows_an_honest_members_abandoned_orders_however_many_the_others_have` shows it.

## A second look

A model looked for a fix again, and built none of these. The figures are by arithmetic.

| Option | Why not |
|---|---|
| One budget of 72 MiB for all the parts | It would pass that test, but only moves an honest member's share from 500 marks to 4,600. Colluders could then keep 72 MiB in every bookmark. |
| Shorter marks, or a Bloom filter | Any record of a set grows with it. A false match also hides an honest order. |
| Forget abandoned orders after 150 s, when no retry is published | Colluders can abandon theirs within that time. |
| Refuse a bookmark that has forgotten some | That is [183.2](183.2-members-turns-spoil-every-bookmark.md) again. |
| A retry names the number that it first had, so that a range is enough | It changes the batch, and a trader that lost the answer has no number. |
| The bookmark keeps the range, and the node reads the marks from its log | This is the one left to try. It needs an index of abandoned batches, and still fails at a node that never had them. |

The node halves the cursor that it follows too, so the subscriber need not even resume.
