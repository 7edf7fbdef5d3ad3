# 7.23: After a change of key, a late node is told of a gap for orders that a witness holds

Found by the second core tester, a model. Its grade is Loss, and it is fixed. It was a way round the fix for 2.4.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11).

## How it shows

In a venue of five, node 2 keeps 1 GiB and the others 1 MiB. Node 1 publishes, gets a new key and publishes more, and the small logs wrap. Node 5 then
starts on a new disk, with no fault. In about one start in seven its subscribers are told a `gap` for 1,700 to 3,200 confirmed orders that node 2 can replay. Some of
those are signed by the present key. In the other starts it gets them all, as it always does if the key has not changed.

## The cause

Node 2's first batches are under the old key, and the other witnesses no longer keep its closing. So the inquiry found nothing, and the search for holders then passed over any holder that had been
tried once, as having nothing provable. But those orders can be proven, by the hashes that lead back from the signed batch behind the hole.

Reading the code showed two more ways to the same gap. A walk back does not move the head, so a holder's five seconds ran out while it was giving proven batches. And a holder whose chain ends
inside the hole was asked to walk back from a batch that it does not have.

## The fix

The rule about unprovable holders is deleted. A holder is passed over only when it has been asked three times in five seconds in which the hole did not shrink at either end.
A holder's batches start a walk at once, and one whose chain ends inside the hole is first asked for its own last batch.

**Cost.** Where a holder really has nothing provable, the gap comes five seconds later.

**Tests.** The first three in `crates/proto/tests/venue/holders.rs`, one for each way. Each fails without the fix.
