# 8.9: evidence under a key from 0.2.0's `rekey` stops verifying at the next roster

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says: "If you have held a batch since an earlier roster was in force, judge it by that roster". The changelog says that
the signed rosters of earlier releases open whole.

## How it shows

A member ran `venue rekey` on release 0.2.0, under roster 0, and traded. After the upgrade `verify --roster 0` exits with 0 for its batch.
Once the signers have enacted roster 1, it exits with 1, and says that the key came only with roster 1. If roster 1 also removes the member,
the batch holds for no roster at all. The old key's verdict for roster 0 changes too, from 3 to 0. Python's `verify_batch` does the same.

## The cause

Both clients dated a rotation by the amendment that holds it, even if the member had made it by itself under an earlier roster.

## The fix

Nothing in the chain says when a member made such a rotation, or tells it from one that the member asked the signers for. So in a venue that was founded on release 0.2.0, the
new key counts from when the key that signed for it did. That lets nobody sign for a roster that the old key could not sign for. Dating it one roster back would not do, since a
rotation can stay outside several rosters. Venues with a signed founding keep exact dates.

The old key's verdict for roster 0 still changes from 3 to 0, once a roster has numbered its end. Roster 0 did list that key, so that is the verdict that the manual gives.

## Tests

The cases for `rekeyed-and-removed.toml` in tests/fixtures/evidence, which both clients must pass. Those files come from the tester's nodes.
