# One function moves the tip

## The problem

A node's tip moved by appending, by a joiner's checkpoint and by a leap, and an archive and `verify` had their own roads. Five functions shared the checks among them, and each road used a different few.
That let [former clerks replace a tape](bugs/73.1-former-clerks-replace-the-tape.md) and [an archive join two](bugs/73.6-archive-joins-two-tapes.md), while it [refused true checkpoints](bugs/73.3-restarted-tape-never-starts-with-new-clerks.md).

## The rule

`Certificate::check` says whether a committee signed a tip. `verify` needs no more, since it has no tape. `Ledger::admit` calls it, and then compares the evidence with the tape that it is to continue.

| Evidence | It must not be older than the ledger's committee and epoch, and |
|---|---|
| Blocks | They name the last block as their parent, and the clerks in office signed them. |
| A checkpoint | Its heads can follow from the ledger's. A restart names it, or a third of its clerks signed with keys that still hold. |

## Options for believing a checkpoint

| Option | Verdict |
|---|---|
| Only of the roster's latest committee | New clerks must catch up before they take office, so none could ever join. |
| Of the last two committees, as before | Every roster makes a committee, so the count says nothing about who is in office. It believed ended keys, and refused true tapes. |
| By the chain of all handovers | It needs a new file and a new message. It also ends at the founders' keys, which are the least to be trusted. |
| **By present keys or the signers' word, and never backwards** | Kept. A running tape is always signed with present keys, and a tape that cannot run gets a restart that names its end. |

A restart names a block's hash, and not the heads after it. Those still rest on the old clerks' signatures.
