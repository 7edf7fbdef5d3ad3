# What a signature under an ended key proves

## The problem
A key that a member had rotated away from signed a new order, and `verify` exited with 0. The Python client read only the founding roster, so it accepted
an expelled member and refused a new one.

## Options
| Option | Verdict |
|---|---|
| Date each roster, and compare the batch's instant | The signer chooses the instant, so it only catches a forger who does not backdate. A roster is also dated when it is proposed, days before it is in force. Not built. |
| Record the key's last sequence number | The old key can sign a different order under an earlier number. Not built. |
| Carry the hash chain from the batch to the key's end | It is sound, but the evidence is then every later batch's header. A node that still has those can simply be asked for the order. Not built. |
| **An ended key never passes by itself** | The verdict says which roster ended the key. The one party who knows when the batch existed is whoever has held it, and it can ask for an earlier roster. |

The price is that honest old evidence now exits with 3 after a routine rotation, where it used to exit with 0.

## Two clients
Python now replays the amendments, and checks the digests and the signers' signatures. That repeats the layout of the signed JSON in a second language.
The alternative was to trust the file, but then the two clients would disagree on a file with a forged amendment. Both are held to the cases in
tests/fixtures/evidence. Python does not repeat the checks on what a signed roster may say, such as those on a site's facts.
