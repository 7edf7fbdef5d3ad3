# 66.1: The tape fell far behind an even flow of 20,000 orders a second

[256 real daemons on 130 machines](../machines-with-the-tape.md#an-even-flow-and-failures-at-its-peak) showed it, with 31 clerks. Its grade is Stall.

The tape advanced at 13% of real time, and was 80 s behind at the end. Orders were delivered on time and no promise was broken, but 92% ended as unknown. Each leader made about one proposal, of three blocks, and took in about 55 MB of reports.

**Likely cause.** That build had an unfinished form of 4f327c44. It cut a term's first proposals to three blocks, and by our reading the clerks then judged each leader too slow for the backlog that it had inherited. The finished commit allows for a backlog.
A report also has a row for each batch, so an even flow makes it three times as large, and the leader's machine may simply have been full.

**No test shows it.** `evencast sim tape --flow even --nodes 256` keeps up, but charges clerks no processor time. To settle it, repeat that run.

## State

The unknown orders are fixed, by [the door](../bounds.md#the-door), whose tests guard that. [One machine held 64 and 128 daemons](../the-old-workload.md#more-daemons) at that flow. Among 64 the tape worked off a backlog of 6 s while orders flowed. Among 128, on too few cores, it stayed within 15 s, and most orders were refused. Neither left an order unknown. The run of 256 was not repeated.
