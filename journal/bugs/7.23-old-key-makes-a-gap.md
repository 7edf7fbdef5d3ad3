# 7.23: After a change of key, a late node is told of a gap for orders that a witness holds

Found by the second core tester, a model. Its grade is Loss, and it is open. It is a way round the fix for 2.4.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11).

## How it shows

In a venue of five, node 2 keeps 1 GiB and the others 1 MiB. Node 1 publishes, gets a new key and publishes more, and the small logs wrap. Node 5 then
starts on a new disk, with no fault. In about one start in seven its subscribers are told a `gap` for 1,700 to 3,200 confirmed orders that node 2 can replay. Some of
those are signed by the present key. In the other starts it gets them all, as it always does if the key has not changed.

`tests/open_bugs/core_finds/old-key-makes-a-gap.py` shows it.

## The cause

This is by reading. Node 2's first batches are under the old key, and the other witnesses no longer keep its closing. So `Want::conclude_inquiry` in
crates/proto/src/repair/ended_keys.rs sets `is_unprovable`. `Retention::is_gone` in repair/retention.rs then passes over any holder that has been tried
once, and the rest of the hole is given up. But those orders can be proven, by the hashes that lead back from the signed batch behind the hole. Some gaps
end part of the way along that walk, so a holder that was passed over seems to stay so even while it is giving proven batches.
