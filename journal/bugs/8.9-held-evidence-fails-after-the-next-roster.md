# 8.9: evidence under a key from 0.2.0's `rekey` stops verifying at the next roster

The clients tester, a model, found it. Its grade is Wrong.

## The promise

docs/client-api.md says: "If you have held a batch since an earlier roster was in force, judge it by that roster". The changelog says that
the signed rosters of earlier releases open whole.

## How it shows

A member ran `venue rekey` on release 0.2.0, under roster 0, and traded. After the upgrade `verify --roster 0` exits with 0 for its batch.
Once the signers have enacted roster 1, it exits with 1, and says that the key came only with roster 1. If roster 1 also removes the member,
the batch holds for no roster at all. The old key's verdict for roster 0 changes too, from 3 to 0. Python's `verify_batch` does the same.

The script is `tests/open_bugs/client_finds/held-evidence-fails-after-the-next-roster.py`.

## The cause

`Terms::apply` in crates/roster/src/terms.rs dates a rotation by the amendment that holds it, even if the member had made it by itself under
the roster before. `SignedBatch::verify_at` in crates/client/src/evidence.rs allows for that only while no later roster exists. `Keys.apply`
in clients/python/src/evencast/_roster.py does the same.
