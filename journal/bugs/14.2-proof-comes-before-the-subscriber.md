# 14.2: A subscriber that connects while an opening is contested gets no proof

Found by a model that was narrowing the checker's exemptions ([6.3](6.3-checker-exemptions.md)). Its grade is Promise, and it is fixed.

## The promise

If a running node withdraws an order, its connected subscribers get a `fork` event, which proves that the publisher signed two histories.

## How it shows

A node holds an unconfirmed order, and meets the opening that passes over it. It logs the proof at once, and asks the witnesses, which takes as long as they are out of reach. A subscriber that connects from now in that time
is later told `abandoned`, with no `fork`. In one simulated seed the proof came 4 s before the withdrawal, and before the order itself.

## The cause

`Streams::follow_contested` in crates/proto/src/stream/place.rs logs no proof when it follows the opening, since `record_fork` has logged one earlier. A new subscription is told only of proofs that bar.
`record_fork` also logs nothing for a publisher that is over its allowance of proofs.

The checker does not excuse this. Its simulated subscribers read the whole log at each connection, so only the lab's can meet it.

## The fix

A new subscription is also told a publisher's last proof if its opening passes over the subscriber's position. To log the proof again at the withdrawal was rejected, since every connected subscriber would then get it twice.
The cost is that the proof of an opening which stays refused is told to each new subscription. A publisher that is over its allowance, of one proof in 2 s, is no honest one, and may still have orders withdrawn with none.

`a_subscriber_that_comes_while_an_opening_is_contested_gets_the_proof` in crates/api/tests/server/subscribing.rs shows it.
