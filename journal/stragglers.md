# Telling a pulsed queue on a route from a member's own

A queue that came and went made a region read 30% of a publisher's orders 40 ms late, under `fair` ([112.1](bugs/112.1-fair-between-two-polls.md), [109.2](bugs/109.2-owner-forgets-a-queue-to-one-post.md)). Members reported only their quickest copy and their losses. The first attempt, 0d8f987b, counted every late copy, so busy members degraded every publisher.

## The choice

A member's own link or host keeps datagrams in their order. So if another datagram was due after a late copy and came before it, the copy was held up somewhere else.

The other datagrams are the answers that a member already gets, five a second, from peers that it draws by lot. One is due a least round trip after its question, which needs no clock. A member reports a publisher if both of these hold:

- Copies were over 10 ms behind the quickest in two spells or more, for 0.3 s in all, within 30 s. A spell counts only once a copy is quick again, so a clock's step is none.
- More distinct peers overtook those copies than liars could be among the ones that raced them. Three races at least must be won, and a sixth of all.

The report is the note for missed copies, so the wire is unchanged. The publisher still needs more such reports than liars could give. A post uses the same rule for spells, on its own bursts that leave over 5 ms late, and needs no witness.

## Options that lost

I reasoned these out, and built none.

| Option | Why not |
|---|---|
| Count a late copy if any other sender's datagram was on time within 50 ms | A stall of 40 ms has such a datagram just before it. A colluder can also look punctual inside a queue, by being slow at other times |
| Take other publishers' copies as witnesses | The few busy publishers may all collude, and a venue may have only one |
| Need most witnesses to overtake | When a region's way in pulses, only its own members do. That was two peers in six in the tester's script |
| Take the round trip that the core already keeps | It rises by an eighth with each queued answer, so a queued witness would seem punctual |
| At a post, count three late bursts in 30 s | One stall of 60 ms gives three at 50 batches a second. Counting time treats busy and quiet owners alike |
| Count from 5 ms | An answer must lead by 5 ms at each end, since a card's queues drain in any order after a stall. A test of members' stalls also delays by 8 ms in a way that leaves round trips as they were, so answers would pass for witnesses |

## What was measured

On real daemons and Linux routers, one run each:

| The fault | Late orders under `fair`, 475c4788 | Now |
|---|---|---|
| 40 ms more for 0.3 s in each second | 150 of 150 | 0 of 151 |
| All is lost for 1.5 s in each 8 | not run | 0 of 94 |
| None | not run | All 498 orders went under `fair` |

In simulated listed venues of 60 nodes, at 200 orders a second for 40 s with seed 122, I counted the answers to polls. None reported stragglers: 0 of 31,613 under `all` on `clean`, 0 of 31,490 under `host-only` on `noisy`, 0 of 31,690 under `all` on `routed` with eight posts, and 0 of 36,041 under `all` with every batch relayed. No post's lateness recurred.

## Tests

They are in crates/proto/tests/venue/standing.rs. The test of members' own queues fails if liars are not allowed for, and that of a clock that is set back fails if a spell may end against a newer floor.

My first test of colluders passed without that allowance, since their own links were stalled too. The second let all their datagrams through the members' queues, which no host can do. Their repairs then beat the timed copies, and the older count of losses degraded the publisher, while no member reported stragglers. The test now has them slow as a rule, and quick during a pulse.

## Limits

These follow from the rule, and were not measured. A member cannot prove a queue of 10 ms or less. Nor can it prove one that also delays the answers of nearly all its peers, since that is its own link as far as it can tell. A publisher needs a few dozen late batches in five minutes before enough answers have raced them.

A publisher's own stalls count, since they too make some members read late.
