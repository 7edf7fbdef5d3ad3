# A founding is a draft until every signer has signed it

## The problem
Nobody signed roster 0. Whoever wrote the file could vouch for a false link in it, and no review ever saw that fact. The fingerprint that members
compared left out the signers, so a file that named one stranger looked the same as the true one. Founding a venue of ten also took about 150 commands.

## Options
| Option | Verdict |
|---|---|
| Signatures on roster 0 itself | A second kind of signed thing, with its own proposal file, review and gossip. Not built. |
| A new kind of change that ratifies roster 0 | Deleting the amendment that holds it leaves a file that runs, as one of 0.2.0 must. Not built. |
| **A mark in `[signers]`, which the founding digest covers** | Roster 0 is a draft, and roster 1 is an ordinary amendment that every signer must sign. Review shows the draft as if it were changes. Deleting the mark makes another venue with another fingerprint. |

The mark also says which rules the chain is held to. A marked venue refuses, in every node, a new signer that has not signed and an anchor inside a
member's subnet. An unmarked one may hold either from 0.2.0, so there only the commands refuse new ones.

A file with no mark and no amendment must still run, and a dishonest writer can make one. A warning would not stop that. So `join` writes
`signed_only` into the config, and such a node refuses the file. Configs of 0.2.0 lack the setting, and their venues keep running.

The old fingerprint had 64 bits. The writer of a founding chooses both files, so it needs only about 2^32 tries to find two that match. A signed
venue's now has 128.

## A founder with no site
A proposal to add a member with no site was refused, but a draft made with `venue add` could hold one, and only `submit` said so, after everyone had signed. Taking a site away
had the same effect. Refusing it in the chain would stop a founding from being completed one `vouch` at a time, and would leave no way to take back a false subnet. So `review` flags
any member that a proposal newly leaves without credit, and `sign` refuses unless the signer passes `--accept-late`.

## Every new signer signs
It would be enough for a threshold of the new set to sign. But then a mistyped key silently uses up the venue's margin, and the next lost key freezes it.

## Requests
`join` signs what the host knows: its key, address, subnet and gateway. The provider's answers come days later and are typed in by hand, so no signature
covers them. The applicant's signature would add nothing there, since the signers must hear those answers from the provider anyway.

Saving the files as editors do found one fault. A name whose accents had been decomposed broke a request's signature, and changed a proposal's digest
in silence. Names are now composed as they are read.

## Size
The limit on an amendment went from 128 KiB to 4 MiB. With 4,004 requests, each with an anchor, the venue file is 1.5 MB. On a busy 32-core machine
`propose` took 0.7 s with no probes, `sign` 0.3 s, `submit` 0.6 s and `validate` 0.3 s, in one run.

A fetch was bounded only by being one for each peer, and 600 colluders at 4 MiB would hold 2.4 GB. A fixed number of places for large fetches would
let them take every place first. So a fetch may pass 128 KiB only if the node itself drew that peer in this round, there are four such at most, and
the slowest gives way. By the budget for roster notes, such an amendment would have taken about a minute at each hop, so its pool was raised from 0.1% of
a core to 2%. Four daemons on loopback then had an amendment of 4,000 admissions within 8.2 s of its submission, in one run.

A `Want` used to encode up to 128 KiB of JSON, even if it then sent nothing. Amendments are now encoded once. A `Want` that draws nothing takes 23 ns,
and one that draws 32 pieces takes 31 us and is charged about 900 (`cargo test --release -p evencast-roster cost_of_a_want -- --ignored --nocapture`).
