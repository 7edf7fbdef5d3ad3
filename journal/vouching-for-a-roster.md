# Who vouches for a roster

## The problem
[Absent members](absent-members.md#rosters) once kept a roster from spreading, and the fix let a node with a recent tape believe whoever answered. [One colluder could then capture it](bugs/97.1-replaced-signers-capture-a-lone-node.md).

A node cannot have both. Take four clerks, of which B hears only A. Either C and D are dead and A brings the roster that removes them, or they have replaced the signers and A colludes with the old ones. B gets the same bytes in both.

## Options
| Option | Verdict |
|---|---|
| A window of minutes in place of a day | The colluder picks the moment, and honest signers need longer than that to sign. |
| Believe a lone member only about removals | After the removal the colluder is half of the venue, and vouches for the next roster. Two clerks of four need a restart anyway. |
| A change of signers takes effect only after a day | It would give a thief's keys that day at every node. |
| Half of the clerks, as before, or as many others as a takeover needs | I wrote this first. A node that is no clerk still falls to one colluding clerk of four, with one honest clerk that is cut off beside it. |
| **As many clerks as could take the tape over, counting the node if it is one** | Kept. That is three of four to six, or five of seven to nine, and always at least one other node. |

With 4, 7 or 31 clerks, such a group shares an honest clerk with any quorum that has gone on without it. Half of a sample of the members still does too. So does a third of a venue of under 32, but no longer if that is one other member of four or more.

The clerks in office count as well as those that the roster names. I first left them out, and `nodes_pass_rosters_on_walk_the_chain_and_never_go_back` failed on real daemons. There three founders admit a fourth that never starts, and two of them must still be able to remove it.

A start is not affected, since it waits for the tape and not for this poll.

## The cost
A node needs a venue file by hand if it hears too few clerks for the tape to go on, and too few members. That includes two survivors of four to six, among whom release 0.4.0 passed a roster on. With four clerks or more they already need the signers to restart the tape. A venue's only clerk needs the file too while most members are absent.

`the_last_survivor_takes_a_removal_on_its_signatures_only_if_its_tape_is_recent` asserted the hole itself, and is gone. Its place is taken by a test that a removal spreads among the fewest clerks that can take over, whatever the tape's age.

## A final block as evidence
A poll needs members that still run, so [a node that was long away](bugs/4.11-frozen-roster.md) could not catch up.

| Option | Verdict |
|---|---|
| Take any roster that the node's own tape names | It needs a peer with a session, and every block since. Tapes wrap. Not built. |
| **Keep each committee's last certificate, and pass those on by letter** | Kept. Each takes about 0.4 KB among four clerks. |

A node asks for them only after a poll in which too few answered, and not if those who did mostly objected. A certificate takes as many of a committee's keys as the clerks' word in a poll. A poll believes former keys too, so nobody new is trusted.

On real daemons, a node was away while all four of its peers were replaced. It traded 12 to 14 s after its start, and before the fix it had not after 60 s. I first kept only the handovers that a node had seen, and two such replacements in a row then failed. So a node that lacks one now asks a peer, at first each second and then ever more seldom. Asking at doubling intervals still failed one run of two. At the present pace 6 of 6 passed, in 14 to 17 s.

It does nothing for a stopped tape, which makes no certificate.

## The venue file follows the chain
The poll matters most to a node with a new disk and an old file. A node used to bring its file up to date only at a start, and only if its own entry had changed. It now does so with each roster. The packaged node may not write in /etc, which [was once taken to rule that out](replaced-signers.md), so a path unit runs `venue export` for it. `systemd-analyze verify` checks those units, but no test runs systemd.
