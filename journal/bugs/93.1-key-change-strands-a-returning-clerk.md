# 93.1: A change of key keeps a returning clerk from a stopped tape

A tester of the tape, a model, found it on real daemons. Release 0.4.0 has it too.

## The promise

Orders are confirmed while a quorum of the clerks runs. Recovery: once the faults end, every node catches up, and confirms orders again.

## How it shows

Clerk 4 of four is down until the others' tapes have wrapped. Clerk 3 dies and is removed, so the tape waits for clerk 4. Clerk 2 changes its key meanwhile, by the manual's four steps. Clerk 4 then returns.

All three clerks now run, but no order was confirmed in 35 s. Clerk 4 stayed at block 55 of 159, "catching up with the tape". `status` lists no clerk as down, names no cause, and offers no `restart-tape`.

The same happened with no removal, when clerk 3 was only down and both other clerks changed their keys.

## The cause

This is by reading. Clerk 4 must leap to a checkpoint. `Ledger::admit` takes one only if a third of its committee signed it with keys that the roster still lists. Each checkpoint that the peers still have was signed by clerks 1, 2 and 3, and only clerk 1's key is left. No newer one can be made without clerk 4. The bench is not stranded, so nobody asks for the signers.

## The fix

A session proves a peer's present key. So a clerk that gives a checkpoint as its own now counts like one that has signed it with a present key. A third of the clerks must still stand by it, and so an honest one does.

`a_checkpoint_under_keys_that_have_since_changed_is_believed_from_a_third_of_its_clerks` in `crates/replica` replaces the tester's script.

## State

It is fixed.
