# Checking the guarantees from outside

## The problem
The protocol's own tests were written by whoever wrote the protocol, one fault at a time, and look inside the nodes. The promises
are made to traders, and the dangerous cases are faults that overlap. The checker was written without writing any of the code that it checks.

## Decisions
- **Judge what the library shows, not the wire.** Once and Refused are kept partly by the client libraries, so a record of frames
  would call allowed behaviour a breach. The price is that a dropped repeat looks like a skipped number. The judge allows a skip only if
  every order that any client knows under those numbers is one that this subscriber saw abandoned.
- **Notes from whoever makes the faults.** With the clients' record alone, an accepted order that vanishes could always be blamed on a lost
  disk, and a false acknowledgement would never show. So a lost disk must be declared, and with no note the strictest reading holds.
- **Any gap is a breach**, unless short retention is declared. Otherwise a node could lose an order and call it a gap.
- **Drawn faults, with one aimed kind.** Uniform faults seldom leave a batch at one peer while its publisher loses its disk, so the plan
  has that as a fault of its own. The quick set asserts that abandoned orders and forks did occur.
- **`direct-ping` in virtual time.** In the first lab run, with the production estimator, 30% of all orders were refused as `surveying`,
  since a wiped node surveys again. That hides the moment of most interest: publishing just after a lost disk. The lab runs both.

## False alarms
The first 1,000 seeds gave four that were the checker's own. In three, a deliberate reuse of an id fell after the calm, and its rightful
refusal was counted as a node that had not recovered. In one, an order and a power cut shared a timestamp, so the subscriber seemed to have
stayed connected. Both were fixed in the judge, with no seed or workload changed. Each pointed at something real, though: the three were late because
their node had taken 25 s to catch up, and the fourth is the case of a withdrawn order with no proof, which is now a stated limit.

## What it found
The first 1,000 seeds on honest venues lost, doubled, altered and misordered nothing: 5.8 million confirmed orders, 8,051 lost disks.
The breaches were at the edges. Each was fixed in the system, and its seeds then passed unchanged, but for those with 6 s of retention.

| Breach | How it showed | Cause |
|---|---|---|
| Catching up took 34 s, not 10 | `absence` | One 512 KiB window a round trip gave a remote node no more than kept coming. |
| A cut-off node told its traders after up to 1,050 ms | 15 of 1,000 seeds | A ping's patience was looked at only with the next ping. |
| Confirmed orders published twice | Every seed, with 6 s of retention | Ids were rebuilt from a log that could be shorter than a retry. The first fix, to refuse new ids until the oldest retained batch was 90 s old, still doubled orders in 11 of 60 seeds, after a forward clock step in all five that were traced. Now no log retires anything under 90 s old. |
| A publisher never opened again | 2 of 40 seeds with `withhold`, 5 of 20 with `all` | After a wide power cut, three colluders claimed a batch and kept it back, so restarted witnesses never vouched. |
| A stream stuck for ever, with no gap | 11 of 60 seeds with short retention | Peers stuck at the same hole voted that it was not past retention. |
| A busy publisher was not delivered under 5% loss | The lab at 5,000 orders/s: peers fell 50 to 115 s behind, and 14% of orders ended unknown | Repair asked for one hole a round trip, while more than that appeared. |
| Recent confirmed orders given up as a gap, and then doubled | 1 of 100 seeds with `--gaps`; 10 of 40 once the judge looked for it | Skipping a hole went as far as the first waiting batch, which could be a live one. |
| After that fix, a node could trail the edge of retention for ever | 3 of 100 seeds with `--gaps` | It fetched the oldest retained batches no faster than they were retired. |
| Saved estimates unusable after all 55 real power losses | A warning in the nodes' logs | The file was renamed into place unsynced. No model of a disk had it. |
| The daemon aborted 12 times in an hour of the lab | The campaign's watch on exits | Each time it had been started on a new disk. Printing why it could not start failed too, on that full disk. |

## What I got wrong
- **Modest rates.** The seeds ran at up to 500 orders/s to be quick, and the worst fault was not there at that rate. It showed only in a
  lab run at 5,000, and that run's verdict was clean: everything arrived in the end. The count of unknown outcomes gave it away, so the tally is
  printed beside every verdict.
- **Excusing every gap** under short retention. That hid the loss of two-second-old confirmed orders, which surfaced only because one
  seed also doubled an order. A gap over a confirmed order under 80 s old is now a breach in every record.
- **A clean verdict can be thin.** In the first two 30-minute runs only 15 and 18% of orders were confirmed, and most were refused.
  With faster catching up, the first of them confirmed 66%.

## Restarts and gates
Every campaign kept its routes still, and the judge never looked at when an order arrived. So a restart on stale estimates was not checked at all.
`check reroute` now does that with real daemons, and `crates/sim/tests/restarts.rs` on true time, link by link. A build that ignored every fall of over
10 ms broke NeverEarly 30,167 times in the first, so it can fail.

Delivery held everywhere. What broke was fairness, and each time the node said `fair`. Figures are simulated.

| Fault | How it showed | Cause |
|---|---|---|
| A head start of 140 ms at 12 nodes, where 0.1.0 had 0.3 | I printed the lateness of a test that asked only for no early copy | A trace takes its own town to end at the first long link after hop 2. With one more router before the uplink, the sender's town is the first "other" one. |
| A forged town leads by 15.4 ms after an upgrade; 0.1 ms from a cold start | The release's `--state`, loaded by this build | The saved form kept its version. Ten nodes of 40 that started with none got the finding back from their panels. |
| A site stays late after it is vouched for | The file was changed while senders were down | A saved finding is checked against the member's address, and not against its prefix. |
| Copies 12.8 ms early after a restart | A lab with too few cores, then a queue in the simulator | A fall needs no second sample, and a slow first reply is still a fall from what was saved. |
| `venue vouch 0.0.0.0/0` was taken, and made a member of seven up to 145 ms late | Bad input | Fixed: a vouched prefix must be able to be one subnet. |

The estimator's older tests could not see the first, since their harness vouches for every subnet, and the gates' tests change only a trunk.

My own first limit was wrong. It held each copy within 3.5 ms of its instant, and failed at 4.0 ms, though no order's copies were over 2.8 ms apart at p99.
Fairness is that spread, so the test now holds it to the same 3.5 ms.

### After the fixes
The cases above now pass, but for the rolling upgrade. Each fix was then tried on cases next to its own test, and some of those failed. The queue and the
votes are still known faults in docs/guarantees.md. Figures are simulated.

| Fix | Held for | Did not hold for |
|---|---|---|
| A trace that is near home for under three hops takes the next town for its own | An added router and 0 to 0.75, or 1.25 to 13 ms, of uplink: 20 seeds each at 7, 12 and 40 members | 1 ms, at 7 and 12 members. The anchor is then the way out of the sender's own town. That uplink's round trip is just the 2 ms that bounds a town. |
| A slow first reply does not vouch for a saved figure | Queues of 5 to 60 ms for half a second | A queue of 1.5 s or more. It is believed as a longer route, as it is by a running node. |
| A saved finding is dropped if its member has become pinned, or no longer is | Vouching, withdrawing and changing the length while a sender is down; an upgrade of all nodes together | One pinned prefix changed for another; and old findings that come back as votes. A restart does not shed those, since they are saved as new. |

The rolling upgrade was measured by building the estimator of 0.1.0 into a copy of the simulator, under `routed-block:lie=30ms:form=0`, and restarting
each node on the new one. At 40 members, 8 honest ones still had their old findings after three hours, and were credited 0.2 to 0.4 ms too little.

The six-minute lab run broke Recovery, which no shorter run and no seed did. The seeds cannot, since they use `direct-ping`. Playing the lab's own plan
of faults in the simulator, with the production estimator, left a node surveying in 7 of 40 plays. A lone survey that proves nothing is saved as settled,
but its retry is not saved.

### After the last fixes
e901fca mended three of those faults. The six-minute lab run was then made once, unchanged, and kept every promise. It confirmed 64% of its orders, against 39%.
One run says little of a fault that showed in 7 plays of 40, so the reproductions were repeated too. Figures in the table are simulated.

| Fault | Fix | Before | After |
|---|---|---|---|
| A lone survey that proved nothing waited, after a restart, for the hourly review | Such a finding is not loaded | A node was still surveying 400 s after the lab's faults in 7 of 40 plays. The two that were followed took nearly two hours. | None for over 16 s, in the same 40 |
| A sender with a second router 1 ms before its town took that town's way out for a gate | Its own town runs for as long as each link is short | One or two peers were 44 to 143 ms late, in 12 of 40 venues of 7 or 12 members | None of 20 seeds at 7, 12 and 40 members, with 0 to 13 ms of uplink; nor at 7 and 12, with seven more lengths from 0.85 to 1.1 ms |
| A saved finding outlived a change from one pinned prefix to another | The prefix is saved with it | 131 ms late for between one and two hours, with 7 members | Within 18 us after a minute |

Dropping findings could have slowed restarts, so I timed some with a town silenced. At 7 and 12 members they took 1.3 s at most. At 40, where that made 11 members late,
they took 6.7 and 7.0 s against a target of 5. The build before takes exactly as long, so the fix is not the cause. It is now a known fault.

`absence` caught up in 7.2 s, against 4.3 s on the build before and a limit of 10. Each is one run, and I did not trace the difference.

## Signers, posts, relays and three clients
The campaigns had one client, no signers and no posts. They also never relayed a batch, though most of a large venue's are: the planner turns to relays only
when copies crowd the wire. I saw that only when asked to load the relays' intake. `--relays` now forces them in virtual time, and thins the links in the lab.

| Way to cover the other clients | Why, or why not |
|---|---|
| A checker for each language | Three judges would drift apart. |
| **One record; orders take turns among the interfaces** | A retry goes by another interface than its first attempt, and the roaming subscriber carries one saved cursor through all three. |

Some 3,800 seeds broke nothing. Every fault below needed real daemons, and either a long run or a person at the commands.

| Fault | How it showed | Cause |
|---|---|---|
| A new holder's orders came 0.9 s before `key_replaced` | 90 times in 30 minutes, and 19 in a run of 30 nodes | A node that restarted during a revocation took the batches on testimony before it had the roster. The simulator hands all nodes a roster at once, so no seed can show it. |
| A wiped node took up to 78 s to catch up, and said `cut_off` every few seconds meanwhile | It was removed while over 60 s behind, which broke Confirmed 11,505 times | Each batch under a key that had gone failed a slow check on the core thread, and pongs waited behind. On loopback, revoking the publishers' keys took a catch-up from 0.8 to 2.9 s of that thread. |
| A member that changed its key while stopped or cut off never came back; nor did one whose peers all changed theirs while it was away | Typing the manual's steps in another order | Changes travelled only inside sessions, which need the changed key. The campaign wrote each change for a second node too, which hid it. It no longer does. |
| A removed member never heard of it, and `doctor` blamed its firewall | The same | Peers dropped it before passing the roster on. |
| 28 of 30 nodes refused orders for 75 s after a kill | The tally: 37% refused as `surveying`, under a clean verdict | Estimates were saved at once only on going straight from surveying to fair. The simulator has no such timer. |
| A signer's record of what it had signed was not synced | `proposal.toml` came back empty after 2 of 17 power cuts, so I read the code | A bare write. |

My wrong guesses:
- That the slow catch-up was admission dropping a busy fetcher's pings. In the simulator the same history took 15 s with no false `cut_off`. It charges nothing for
  a failed check, and that pointed at the cause.
- That `--retention-mib 1` wraps the logs of a long run. A wiped node keeps what it fetches for 90 s, and some node is wiped more often than that, so the whole
  history lives on: 30 minutes gave 10 gaps. Wrapped logs are covered by `sim --gaps`.
- That every breach would come again. One run of 30 nodes, on four overloaded cores, lacked one accepted order at a subscriber whose node was then removed. I had not saved the record,
  and the next run was clean. Its publisher was probably surveying until after the removal, as the others were for 75 s, but that is not shown. Always pass `--out`.

`absence` caught up in 12.4 s on four cores, which breaks CatchUp. Later builds took 3.6 s on eight, and 5.9 s on the same four, which were 90% busy before the node came back.
That suggests a lack of cores and does not prove it, so the promise has no such condition.

For power cuts, the daemons ran under a user whose routes led only to the venue's machines. So the production estimator ran, and its probes of other addresses went nowhere.

### Longer seeds, and the run repeated
The same 30 minutes, on the mended build, kept NewHolder and had no false `cut_off`. But one wiped node was still `catching_up` at the end, 100 s later. It lacked its own chain and
a leaver's, which broke Recovery, Agreement and Confirmed. Its directory was gone before I knew. Neither 300 drawn cases in the core's tests nor real daemons with uneven
retention stuck again, so **this is open**.

Counters from a later run show why such a node is slow. After some 250 batches counted as badly signed, it had dropped 30,000 to 80,000 fetched batches as over their source's rate.
When `take_unproven` declines a batch, the source is fined as a forger, though it is honest. That is where I would start. My first cause, the slow checks, is real but the smaller part.

Trying to get that fault into a seed gave `--rounds`. It did not show, since a simulated disk retires batches by their age and not by when they were fetched. Two wrong answers did, one of them
in a plain seed. Both end alike: an epoch whose number is ahead of the clock is stranded at one peer, the publisher loses its disk, the witnesses restart and forget their promises, and the next epoch is lower.

| Seeds | What put the number ahead | Mend |
|---|---|---|
| 1 of 40, with ten rounds | The publisher had started once with its clock 30 minutes fast, five minutes before | Numbers that are ahead keep rising with time (ba1a5db) |
| 352 and 1616 of 2,000 | One witness's fast clock, while over a third of the others were silent | A lone promise counts only when a quorum needs it (1cbe227) |

The second mend first counted witnesses that hold strays as silent, and a publisher never opened again in seed 220 of `--gaps`. It was caught only because all the seeds were played again after it.

Two more runs of the 30 minutes ended with no node stuck. Both broke Confirmed about 4,150 times, at the node that is removed while over 60 s behind. I left that limit as it is, since the catch-up is
what is wrong. One, on a machine with twice as many runnable threads as cores, also told its traders of a cut-off after 1.2 s.

Every change of timing draws the seeds anew, and these two came after about 4,400 clean ones. So 2,000 clean seeds do not rule out a fault of this rarity. Promises on disk would end the whole kind.

## Tests that changed
- On many machines, a steered clock could step back and so swap two entries of one subscriber's record. Its times are now kept from falling, which hides no real swap.
- The campaign changed a node's key file and venue file in two steps, and once a starting node read one of each and rightly refused to run. It now waits for the node's socket.
- The roaming subscriber left a cut-off node after 0.75 s with no entry in the record, and was blamed as never warned. Its leaving is now recorded.
- `--retention-s` became `--gaps` once a log could no longer be under 90 s. It reaches the same holes by keeping nodes away for 100 s, and
  judges gaps more strictly.
- The lab campaign counted every exit as a crash. It now allows status 1 from a node started on a new, full disk, and nothing else.
- The log's fuzz target had been changed to accept any lapsed replay. The old assertion was wrong, since a checkpoint forged to a far position
  rightly retires every segment. But the new one forgave a lapse on an untouched log too. It now allows one only after such a checkpoint.
- The sender's stall test was wrong, since it could stall a thread that held no copy. Its replacement stalled a lone copy, and so no longer tested
  the bound of one group. A second test now does.
- Ten silencing tricks are held only to crediting nobody over 250 us too much. That is looser than the twin runs that it replaced, since a venue that credits
  nobody passes. Two of them, and two finds of the search, held every target before, and now leave the venue taking no order.
- Those two finds sat in a test whose name said that they no longer pay. They now have one of their own, with the same options and bound, which also
  asserts that no order is taken. That is stricter, and it records a known fault: its passing is no promise kept.
- The two tests that came with the last fixes fail on the build before. The one for a second router bounds only lateness, at 10 ms, and not early copies.
  The change of pinned prefix has no test in the repository.
- The real-router venues vouch for their honest sites, so no test shows a daemon crediting an honest gate across real routers.

## As strict as the second judge
The [independent check of 0.3.0](promises-check-0.3.md) used a judge of its own, which was stricter in six promises and was not kept. Its rules are now in the checker, each with a planted fault.

| Promise | Before | Now |
|---|---|---|
| Confirmed | A leaver's subscriber was not owed its last 60 s | 45 s. An order that is abandoned and then confirmed under its old number is a breach, unless its publisher lost two disks. With two it is a documented revival, so there this judge is the more lenient |
| Accepted | Any later loss of the disk excused the order | Only a loss within 45 s, and before any later order is confirmed. The second condition needs no guess at a time, and is stricter than the second judge's |
| InSequence | A gap could begin anywhere | It may not begin past the cursor, or end before it |
| Agreement | Every order of a leaver was excused | Its last 45 s |
| Retention | 80 s | 90 s |
| NewHolder | Some event before the new holder's orders | The event of that very roster, once, and after the old holder's confirmed orders |

The libraries drop a repeated `key_replaced`, and the checker's WebSocket client runs behind one. So the node's own part in telling once is held by the API's tests, which read the bare connection.

The lab used to excuse a post's exit for want of an owner during the whole run. It now excuses only a start that fell while the owner was out, and starts the post again once the owner has joined.

The stricter judge found no breach in 400 simulated seeds with `--rosters`, nor in 200 more with revivals, gaps, rolling restarts or four rounds. Two runs of real daemons with signers, posts and all three clients were clean too: five minutes with 18 replacements, and nine with `--rolling --vouch all --seed 21` at 78b3f4a.
