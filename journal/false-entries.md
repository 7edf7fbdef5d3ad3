# Checking a peer's entry before it is decoded

**The problem.** Any member could hold a node's tape thread for 32 s with 6 MB (181.8), or make it allocate 33 bytes for each that it sent (181.9). The limits were on bytes, and the certificate, which comes last in every encoding, was checked last.

| Option | Verdict |
|---|---|
| Send the certificate first, in a new note | Members of 0.5.0 do not send it, so a liar would pose as one. And a true certificate is public, so it says nothing of the bytes that follow. |
| A limit on each list | Not enough alone. The limit that an honest block needs, times the blocks of an honest entry, is gigabytes. |
| Shun a peer whose brief has all its batches and the wrong hash | A publisher that signs two versions of a batch could have every honest feed shunned. |
| Skim the bytes, check, and then decode | Chosen. It needs no new wire. |

## What is checked, and when

**Skimming** (`crates/tape/src/skim.rs`) reads each item and drops it, and adds up what the lists would take. That finds the certificate with no allocation. A block's hash is that of its encoding, so the chain of hashes is checked on the raw bytes too.

| From a peer | Before it is decoded | Limit |
|---|---|---|
| A whole entry | The certificate, of the present clerks or later ones, and each block's hash | 32 MiB that nothing bears out, and 128 MiB of blocks in memory |
| An entry of over 32 MiB | The same as soon as its blocks have come, and then each batch's hash | 512 MiB |
| A brief | The certificate, which must cover just its blocks | 8 MiB in memory, about 115,000 batches |
| A checkpoint | The certificate, which must be of its tip | 48 MiB in memory |

A brief cannot be checked in full until it has been expanded, and a liar can copy a true certificate that this node has yet to see. So its limit is a matter of cost. It is safe to set low, because a longer brief only makes the node ask for the whole entry. Such a liar gains a bounded amount of work until the true entry comes. That no longer waits for the false brief's retries, and shows the brief to be false.

A transfer counts the pieces that it has asked for, and takes no others, but for the first window of a feed's brief. The result of the certificate's check goes with the entry, so signatures are still verified once.

## Measured

On real daemons on a busy machine, one run each, with the testers' scripts:

| One false member | 0.5.0, by the tester | Now |
|---|---|---|
| Sends an entry of 32 MiB | Memory rose by 1,068 MiB | By 5 MiB |
| Sends briefs of 6 MB | The median confirmation took 23 s | None of 600 took over 5 s |
| Asks 300 times a second for an entry of 34 MB (186.2) | 197 of 200 orders were not confirmed | The longest took 0.12 s |

## What is left

- An honest entry whose blocks alone take over 32 MiB, about 600,000 batches under one certificate, cannot be fetched. A full proposal has 16,384 rows.
- Old blocks are checked against the clerks of their time. A former quorum, such as a founder who was the only clerk, can still sign a false entry of 512 MiB for a node that asks it for old blocks. It is dropped once it has come.
- The same holds for an archive, which [now checks as a node does](bugs/207.1-an-archive-decodes-before-it-checks.md).
