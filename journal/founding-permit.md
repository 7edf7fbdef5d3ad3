# A founding takes the operator's word

## The problem

Four bugs had one cause. A node guessed from its files whether a founding was real.

| Bug | The guess | What it cost |
|---|---|---|
| [2.2](bugs/2.2-founding-roster.md) | Founders with empty disks, who hear no stranger for 5 s, are a new venue | A second tape, if they were restored from the founding file while cut off |
| 4.1 | The same, for a file that lists one member | The same |
| 4.8 | Whoever writes signers into the file of a venue that has none is its keeper | That writer can replace any key |
| 4.6 | Founders who ask for 2 of 3 signers have read the warning | One signer can split the venue |

Earlier entries proved that no node can tell the two cases apart, and called the bugs impossible. Each proof assumes that the operator does the same in both cases. That assumption was the mistake.

## The options

| Option | Verdict |
|---|---|
| Only a flag, `evencast node --found` | It is kept for scripts, but not alone. A flag that stays in a unit file protects nobody, so [a later start refuses it](bugs/212.4-found-stays-in-the-environment.md) |
| A permit beside the key | Backups hold it, so a restored host would bring it back |
| **A permit in `data_dir`, which the first block spends** | It is lost with the disk, and the manual's backup leaves that directory out. `venue submit` and `venue found` write it, so the manual's commands are unchanged |
| One clerk's permit suffices | It needs a new field on the wire, and one stale permit anywhere would undo the rule. A quorum of the clerks needs permits instead |
| No permit for a node that has run | Wrong. A node that starts on an empty disk, waits and restarts has run. Only a log of format 1 or 2 shows a venue from before the tape, so the node writes its own permit before it migrates such a log |

A trial's nodes have no directories when `venue new` runs, and share one file. Its permit lies beside that file, and the first node to sync a block deletes it. It counts only where the node could delete it.

For first signers, the permit names the digest of the signed chain. The digest of roster 0 would not do, since it stays the same when a venue names signers, whoever they are.
A trial signs its own founding at its first change, with no command that knows the nodes. So each node notes the key beside the venue file when it first runs, and later takes a founding that this key has signed. Naming that key is not enough, since anybody can name a key.

At first a roster that restarts the tape at block 0 stood for a permit. Backups hold that roster, so it let restored clerks begin a second tape ([128.2](bugs/128.2-restart-at-block-0-is-a-permit-for-ever.md)), and it no longer does.

Posts and archives take first signers on their file's word. A post remembers no unsigned venue, and neither has a vote.

## A wrong guess

The design was to delete the 5 s of listening for strangers. Half of it has gone, so a signed venue of several founders starts without that wait. But a member that is alone in its roster also listened at every later start, and that guards against an old copy of its whole disk, which has blocks and so needs no permit. That half stays.

One sign went with the deleted half. Several restored founders no longer report `roster_agreed` as false when later members call them. Their `status` says that the clerk has no tape instead.

## Tests

The two expected failures ran on the ideal tape, which has no clerks to hold a permit. tests/operate/permits.rs replaces them with real daemons in the same situations. In crates/config/tests/in_force.rs, the expected failure of 4.8 now passes, and also tries a thief who plants a key beside the file.
The tests of proposals still run on a venue of 2 of 3, which they found through the library, as an earlier release would have.
