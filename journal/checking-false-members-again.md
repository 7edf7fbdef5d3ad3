# Checking false members again

A model tested 9908af50 for an hour, to see whether one member or one clerk can harm everyone. The honest nodes were unchanged daemons, in a venue of four clerks and up to five other members, on four cores. The false ones ran a build with `false-member.patch`, which lies beside the scripts of the open bugs in `tests/open_bugs/t3member_finds`.

## What broke

| Bug | Who | Harm |
|---|---|---|
| [203.1](bugs/203.1-copies-to-a-third-stop-the-tape.md) | One member | It stopped the tape for a minute, with 8 s of large batches for a third of the clerks |
| [203.4](bugs/203.4-a-padding-leader-stalls-the-tape.md) | One clerk | It put the tape over 20 s behind, with padded proposals |
| [203.3](bugs/203.3-empty-twins-keep-members-on-whole-blocks.md) | One member | It made another member's confirmations 2.5 times as slow, and was not barred |
| [203.2](bugs/203.2-a-voter-spends-a-recalls-budget.md) | One member | It kept a returning node out for a minute, with junk letters |

Release 0.5.0 has the first two as well. The others were not tried on it.

## All known false members at once

`many_false_members.py` has one false clerk and four false members play fourteen earlier attacks together. The four honest nodes shared two cores, and the false ones shared the other two. The script asks for ten times the earlier rates, but what the false ones reached was not measured, and was surely less for some. The stuffer keeps to its allowance, and the false entry is only twice as large.

| Rates | Runs | Calm median | Median | Longest | Most growth of a node's memory |
|---|---|---|---|---|---|
| Ten times | 3 | 0.09 to 0.10 s | 0.24 to 0.28 s | 0.9 s | 67 MiB |
| As before | 1 | 0.06 s | 0.10 s | 0.3 s | 23 MiB |

So the target for memory held, and **the target of twice the calm time was missed**, at 2.6 to 2.9 times. No order was refused and no node failed. One or two of 239 orders were displaced in each run. The honest nodes' cores were 87% busy in the one run that measured it, so waiting for a core may explain both the delay and those orders. It wants a run with a core for each node. Memory was read at the end of 20 s, and not at its peak.

## What held

Each of these ran for 8 to 40 s, and most ran once.

- Four members sent bursts of true batches mixed with eight kinds of forged signature. No honest node showed a forged order among about 18,000, and confirmations stayed under 0.15 s. The script does not show how many were checked in groups.
- A false clerk sent messages of 23 MB, asked for 512 unknown batches a hundred times a second, answered no request, left an honest publisher out and stuffed its reports with 16,000 rows. Nothing was displaced, and confirmations stayed under 0.1 s.
- Standing, lost and abandoned openings together did not slow the tape.
- A member that spent its own allowance at two clerks, with 8,000 offers a second, did not stall the tape with 10 MB/s for the other two.

## What held only in part

A false clerk that is a needed witness can put about 4,000 made-up rows into each block, as [stuffed-reports](stuffed-reports.md) allows. It needs one member, which gives batches to it and to one honest clerk. In four runs, a tenth of the orders then took over 0.35 s, against 0.11 s when no row needed that witness. The clerks' memory grew by up to 150 MiB.

## Leads

- Among 31 clerks, that witness makes an honest leader send about 100 MB/s, by calculation. A leader with less than 1 Gbit/s should then fall behind.
- A clerk's memory seems to grow with the padded proposals that it has seen, and was 214 MiB after part of a term. Proposals of up to 16 MiB were not tried.
- As the stall of 203.1 ended, a clerk with a sound disk refused orders because "the node's disk is full or failing". The backlog had probably filled its log's queue.
- The empty batches of 203.1 can also go to members that are no clerks. In one run at 14 MB/s, one such member's median confirmation rose from 0.09 to 0.7 s. Many of them would share the same feeds, which was not tried.
- Held openings and the pace of repair were only read, and no subscriber's delay was measured. Two colluders can fill the 96 MiB for batches behind holes, which leaves an honest chain 32 KB.
- Revoked keys were not tried. By reading, no way was found to bar an honest member.
