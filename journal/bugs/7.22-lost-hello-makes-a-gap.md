# 7.22: One lost hello gets a starting node a gap for orders that their publisher holds

Found by the second core tester, a model. Its grade is Loss. It is a way round the fix for 2.4.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap`. A node first asks each of
them, four times if they are silent (D11).

## How it shows

In a venue of five, node 1 keeps 1 GiB and the others 1 MiB. Node 5 is stopped while their logs wrap. As it starts again, its first hello to node 1 is
lost, and nothing else. Its subscribers are told a `gap` for about 2,100 confirmed orders that node 1 can replay, and they never get them. If no
datagram is lost, node 5 gets them all. By reading, a holder that is merely far, or that takes up a joiner's roster a moment after the others, is passed over in the same way.

## The cause

`Retention::is_gone` in crates/proto/src/repair/retention.rs leaves out of its search every peer that has no session yet (`is_up`), and does not wait
for those at all. A node meets retention just as it starts, and a lost hello is sent again only after 400 ms. The sweep, the poll and the search need
only two thirds of the peers, and are over before then.

## The fix

The search now waits for a peer with no session as it does for any that is silent, which is four calls of 400 ms. A witness that is down therefore delays a chain's first gap by 1.6 s.

`a_holder_whose_first_hello_is_lost_is_waited_for` in crates/proto/tests/venue/gaps.rs fails without the fix, and the tester's script passes. No tester has tried it since.
