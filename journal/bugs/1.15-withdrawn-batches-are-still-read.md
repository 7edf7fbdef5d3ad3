# 1.15: The log still gave the batches that a chain had gone back from

A property test found it, on a seed that CI drew. Its grade is Wrong. The fix of [11.9](11.9-restart-forgets-a-rewind.md) exposed it.

## How it showed

`damage_anywhere_gives_no_wrong_record_and_no_silent_hole` failed with "the head is always readable", on the seed 229893409539289444. A flipped bit had taken the opening that followed a rewind.

## The cause

Since the fix of 11.9, the last batch of such a chain is the one that it went back to. But `Store::read` and `read_back` went on past it, through the withdrawn batches, until the chain's next batch came.
So the core could find a withdrawn opening in its chain, and name it to a publisher that asked what follows an end. That needs no damage: a node is in that state for as long as it cannot fetch what follows a rewind.

Reading on from there showed four more faults.

| Fault | Fix |
|---|---|
| The log knew a rewind only by its publisher's last proof. If a later proof took that one's place, the next checkpoint forgot the rewind, and so did replays. | The proof that took the chain back is kept too, until the chain's next batch comes. |
| If the batch that the chain went back to was unreadable at a start, or past retention, the core took the chain for empty. As a witness it then denied orders that it had acknowledged. A retry of the node's own could pass for a new order. | The node's word on that publisher names the place, so the start reads nothing. A retry waits if the log has ever had the chain. |
| If damage had left the chain shorter than the end that a proof went back to, that end became its head. | A proof never takes a chain forward. |
| If a start could not read an opening, and peers then gave it back, the batches that it had withdrawn were still read as part of the chain. | A mended opening drops the ways to them. |

## The fix

Reads stop where the chain has gone back to, and the table has the rest.

**Cost.** A word on a chain that has ever gone back is 40 bytes longer. A mended opening makes the node fetch again up to 8 KiB of the batches before it.

**Tests.** `crates/store/src/tests/rewinds.rs` has a fixed case for each fault, and a property test in which peers mend any damage to chains with rewinds.
The model that the log is held against kept withdrawn batches too, and now drops them at the proof. The test that failed expected every chain to end with a replay's last batch.
A replay rightly shows the withdrawn batches and then the proof, and damage can take the batch that a chain went back to. So for such a chain the test now expects that nothing past that batch is read.
The tests' stand-in for peers now offers the latest batch that they have in a hole, as real ones do, and not only their last.
