# 7.2: With a new key and a new disk, one witness's stray keeps a node from starting

Found by the core tester, a model. Its grade is Stuck, and it is open.

## The promise

docs/guarantees.md says that starting with a new key and a new disk takes two thirds of the witnesses answering truly, and a third of them retaining
the old key's closing (D15, S9).

## How it shows

In a venue of five, node 5 is down. Node 1's last order reaches only node 2, and its host is then lost, so it gets a new key and a new disk. Three of
its four witnesses answer, and all three hold its last confirmed order. It still refuses orders as `catching_up` for as long as node 5 stays down (60
s were tried), while it says `caught_up`. With the same key it starts in a second.

`tests/open_bugs/core_finds/stray-under-an-old-key-stops-the-start.py` shows it.

## The cause

Too few witnesses hold the stray for `Inquiry::conclude` in crates/proto/src/confirm/inquiry.rs to name it as the closing, so node 1 cannot fetch it.
But `Witness::attests` in confirm/witnesses.rs does not count a witness whose head is past the node's, and `off_the_largest_branch` counts none of the
holders of a single branch. So `Witnesses::finish_recovery` never has a quorum, whenever the holders are under a third, and the holders and the silent
witnesses are together over a third.
