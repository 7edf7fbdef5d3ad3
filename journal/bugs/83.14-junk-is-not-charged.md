# 83.14: Junk and replays are charged wrongly

A model that read [an earlier account](../shares-of-a-backlog.md) found that it had no number. Both parts then showed in the pure core. Neither was played on daemons.

## Replays

**How it showed.** One datagram of an honest member was replayed 5,000 times into a backlog of 5 ms. The member's next datagram was dropped.

**Cause.** A session knows a replay only once the first has been read. Until then each replay opened, and was charged to the member.

**Fix.** The intake keeps the tags of the datagrams that wait. A second with the same tag counts as a stranger's, as a replay of one that has been read always did.

## Junk in the lanes of batches

**How it showed.** Thirty members sent first pieces of batches that they never finished. They kept the backlog just under the 100 ms at which sources take turns, and every datagram waited 88 ms for as long as they liked. My first test sent more, and showed nothing, because the colluders then took turns and delayed only themselves.

**Cause.** Parts of batches were never charged for waiting.

| Option | Verdict |
|---|---|
| Charge each part as it queues, and refund it with its batch | In a backlog of a second, an honest publisher would owe for a second of parts. Not built. |
| Have such senders take turns sooner | A lender would get one turn among 600 floods. Not built. |
| **Count a part once it has been read, and refund it with its batch** | The wait is under 5 ms, and an honest publisher loses no piece. |

A member with over 128 parts that came to no batch pays for its next ones as for any other datagram. Five a second are forgiven.

**Cost.** The intake hashes 16 bytes for each datagram that waits. A node that is not behind does nothing more.

## Tests

`replays_of_a_datagram_that_still_waits_cost_its_sender_nothing`, `pieces_that_come_to_no_batch_put_no_node_behind` and `shares_from_members_that_cannot_lend_put_no_node_behind` are in `crates/proto/tests/venue/admission.rs`. Each failed without its fix.

## Junk from relays and lenders

Their parts belong to others' batches. A shard is ciphertext and a share is random until its batch opens, so a node cannot judge one as it queues.

| Option | Verdict |
|---|---|
| Check each part once its batch opens, and drop those of a sender that fails | A false publisher can have an honest relay carry junk, and so have it dropped. Not built. |
| Hold a lender to one short datagram in each tick | Full datagrams would pass. Not built. |
| **Count all carriers together, and have them take turns while they bring far more than the batches explain** | Kept. Nothing is dropped, and only a carrier with four datagrams waiting takes turns. |

In the pure core, with thirty false lenders or relays, a publisher and an honest carrier each wait 1 ms. Without the fix they waited 140 ms beside the lenders. By the rule, colluders can still keep four datagrams each ahead of others, and an honest carrier that sends more than its turns allow falls behind.

The old expected failure also timed the junk itself, which now waits in its own turns. `junk_from_thirty_false_lenders_or_relays_puts_no_node_behind` has its flood and its limit, but times the honest datagrams. It adds relays, full datagrams and an honest carrier that must lose nothing.

## State

It is fixed. It was not played on daemons.
