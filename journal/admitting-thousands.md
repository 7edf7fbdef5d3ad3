# Admitting 4,000 nodes

A model that built an exchange on release 475c4788 could not admit its members. Each signer had 19,970 questions for providers, proposing 200 sites was unfinished after eight minutes, and a signer who had signed an admission was refused an urgent `revoke`.

## Providers sign once

A provider signs each site by itself, so a proposal carries only the statements that it needs. The roster holds the providers' keys and prefixes, since the signers must agree on whom they trust. It does not hold the statements, which no node needs.

Each question names its fact. So the open questions are those that the proposed note raises, less those that the stated note would. A new kind of fact is covered with no further code. Our first draft stopped there, and was wrong: a proposer could leave out a stated slowness or gateway, which raises no question and earns credit. Such a note now loses its whole statement.

A request that an untrusted or old statement covers is refused when it is proposed. At signing, such a statement is passed over, and its questions come back.

## The review

The roofline is the routers'. Linux reports one expired probe a second to each prober, so ten minutes give 600 replies from a router, and one city's border can serve 400 sites. A full review asks that border about ten times for each site. The prober's own limit of 460 probes a second puts another floor at about 250 s.

These are simulated seconds for one signer and 4,000 nodes, which have 1,800 sites. Each row adds to the one before. The first five had one seed. The last row has three on `routed`.

| Step | `clean` | `internet` | `routed` |
|---|---|---|---|
| The full review | 9,992 | 10,083 | 7,528 |
| Upper hops once for each anchor, one sweep of the hosts, 768 sites at once | 373 | 1,141 | 1,612 |
| A queue of its own for each private address, and one pace for all | 376 | 1,155 | 895 |
| No pressing on through floods | 376 | 512 | 670 |
| The sweep overlaps the last eighth of the sites | 356 | 431 | 593 |
| The same, four seeds | 339 to 365 | 456 to 488 | 412 to 941 |
| A router with a queue of 25 s counts as silent | 339 to 364 | 312 to 444 | 387 to 487 |
| Probes below one anchor are 36 ms apart, and not 25 | 449 to 469 | 355 to 444 | 409 to 477 |

The last row costs time, and is there because one router got 116 probes in a second. A gap of 50 ms took 590 s on `clean`. Reviewing 2,048 sites at once was no quicker, and sent one router 120 a second.

We guessed that the routers near the signer would be the limit. After the first step it was a few stragglers: the 400 tries that get through a flood were taking the replies of the sites next door, which then took that for a flood too.

The test `brief_and_full_reviews_compared` in `testbed/world/tests/admission.rs` prints these figures. It also plants five lies, each in 20 sites. The hosts there forge no replies.

| Lies found, by the full and the brief review | `clean` | `internet` | `routed` |
|---|---|---|---|
| A host as the gateway | 20, 20 | 14, 14 | 13, 13 |
| Too wide a subnet | 10, 10 | 8, 8 | 5, 4 |
| Too long a length | 17, 20 | 20, 20 | 19, 18 |
| Another city's anchors | 16, 18 | 19, 20 | 15, 16 |
| An address that is routed elsewhere | 19, 19 | 17, 17 | 18, 14 |

Half of the wider prefixes end at the true broadcast address, which no probe can tell from the truth.

At first both reviews contradicted some true facts, up to 4 among 1,800 sites. We had planned a second, full review of each objection. Printing them showed that each took a lack of evidence for evidence:

| False contradiction | Cause | Now |
|---|---|---|
| A host is routed out of its subnet | Its ECMP branch had a busy router, so the samples on that branch were silent, and the rest seemed to agree | Silence counts as a possible branch |
| An address that ends in 255 is swallowed | A filter, which went unproven since the router was too busy to answer the control | It is only suspect, unless the stated broadcast address draws an answer |
| Another address is swallowed | Among thousands, a few lost three replies by chance, and "insisting" sent nothing to an overbooked router. It showed once the other fixes had moved the timing | Three trials |
| A last link of 200 us is too long | The hop before it answered later than the router behind it | A link that is within the slack cannot be contradicted |

Our first fix for the second dropped that objection altogether, and found none of the 20 wide subnets on `clean`, against 10. The fixes as they are find about as many lies as before: 905 of 1,200 on seeds 1 to 4, against 906.

Those twelve venues now have no contradiction, where two had four each. Of 18 new ones, on seeds 5 to 10, two have some, both on `routed`. In one, four sites lose an anchor that is "not above the last link, or else slow". In the other, three last links are too long "unless the hop is slow". The model has slow routers that no provider states, which no probe can tell from those lies, but we have not checked that these are such. Up to 48 facts were only suspect, nearly all for slow hops. That is bug 157.1.

On seed 5 of `routed`, one router got 142 probes in a second, which is over the budget of 100. We guessed that it lay at several depths, and so in several lanes. A trace showed that all 142 were of one lane. A lane spaced the times at which its probes were due, but the one pace for all had fallen 21 s behind those times. As it caught up, by 2.5 s in one second, it squeezed the lane's gaps with it. A lane now also keeps its pace by the times at which its probes really leave.

| Seed of `routed` | Most probes at a router in a second: before, after | Simulated seconds: before, after |
|---|---|---|
| 5 | 142, 42 | 500, 472 |
| 10 | 97, 46 | 454, 457 |
| 1 | 55, 55 | 468, 478 |
| 3 | 57, 44 | 481, 464 |

Apart from probing, `four_thousand_requests_make_one_roster` runs every command from the provider's signature to the signed roster. That took 114 s in all, with a debug build on a crowded machine.

`tests/large_review.rs` runs the real commands in real time, with their raw socket, on a host whose only link leads into the model. These are single runs with 4,000 members, in the profile `dev`, on a machine with several times as much work as cores.

| Profile | `venue requests` | `venue review` | Contradicted | Suspect | Most probes at a router in a second |
|---|---|---|---|---|---|
| `clean` | 413 s | 488 s | 0 | 0 | 51 |
| `routed` | 481 s | 459 s | 0 | 1 | 105 |

Both runs failed the test's last check, that over 4,000 facts agree. It counted the lines of the plain report, which leaves out the sites of which there is nothing to say. It now counts in `--json`, and passed once on each profile at 42b6c313, before the lanes kept their pace. `clean` took 398 and 465 s, and 14,107 facts agreed. `routed` took 434 and 468 s, and 9,241 agreed. Neither had a suspect or contradicted fact. No network of real routers of that size has been reviewed.

The simulator still admits its venues by the full review, so that its other figures stay comparable.

## An admission that waits

A signature binds a signer to one roster of its number, and the review of an admission can take days.

| Option | Why not |
|---|---|
| Signatures on changes, in any order | Whoever collects them could make two orders of the same changes, and split the venue |
| Let a revocation replace a roster that has few signatures | With separate copies, no signer can know how many there are |
| Sign the admission, and a roster that undoes it, together | Unreviewed members are in force between the two, and their ids and keys are spent |
| **Approve first, and sign once enough have approved** | Chosen |

An approval names the changes and the roster against which they were reviewed. It holds across later rosters that only remove members or revoke keys, unless it moves such a member, since the thief may have asked for that move. A signed admission is one that enough signers will sign on sight, so it delays a revocation by no more than one more signature each.

At first `sign` insisted on approvals only once a proposal had an approval or a statement, so that the released manual's single pass still worked. One signature on such an admission then held up a revocation for as long as the others took to review it (147.1). We found no safe way to keep one pass:

| Option | Why not |
|---|---|
| A signer of the admission signs the revocation too, once enough others have signed only that | With 3 of 4, one signer who signs both then splits the venue, and two signatures on the admission still block it |
| The signers finish the admission unreviewed, after signing a roster that undoes it | One rogue signer could use any emergency to get members and false facts into force for a while |
| **`sign` approves any proposal that admits a member, until it has enough approvals** | Chosen. It costs a second pass, which needs no review |

We had also missed that only an approver could sign on sight, so an approver's absence could still block both rosters. Any signer now can, since as many as could enact the admission have reviewed it. So whoever can sign a revocation can first finish the admission.

Any other change can still be signed in one pass, and takes its number from its first signature. A `vouch` or a `move` whose review may take long can be approved first. [Later](taking-a-right-away.md#a-half-signed-change), every change came to need approvals.

## One set of commands

Thirteen changes existed both under `venue`, which signed for a trial, and under `venue propose`. Four more existed only under `propose`, so a trial could not change its rules. Now `venue CHANGE` makes the change if this host can, and proposes it otherwise. `propose` stays as a hidden spelling of `--out proposal.toml`.
