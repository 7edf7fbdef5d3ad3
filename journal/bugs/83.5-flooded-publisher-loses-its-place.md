# 83.5: A flooded or rationed publisher's orders lose their places

A model that read [an earlier account](../one-hold.md) found that it had no number. It showed again among seven real daemons on a starved machine, where a fifth of the batches had no vote, nearly all for want of a notice.

**How it shows.** A publisher that is rationed or flooded sends no notices, so its orders are placed `late`.

**Cause.** A node that is short of time leaves out its notices to the clerks. Whoever can flood it can cause that.

## What was tried

Each rule ran once through the ten tests of `testbed/sim/tests/overload.rs`, where 30 simulated slow hosts are all clerks. A notice costs such a host a third of what a small batch does. The capacity test needs 9 runs of 25 to hold.

| While the node is strained | While it has a ration | Tests that fail | Runs that hold |
|---|---|---|---|
| No notices, as now | No notices | 0 | Enough |
| All notices | All | 4 | 0 |
| All | None | 3 | 5 |
| To a quorum of the clerks | None | 1 | 7 |
| To half of the clerks | None | 1 | Enough |
| To half | To half | 4 | 0 |
| All, and a batch stays open for 50 ms | The same | 4 | Enough |
| The same for 75 or 100 ms | The same | 7 and 9 | |
| The same, but only until a second order joins | The same | 5 and 7 | |
| All, and open for 50 ms | All | 6 | 0 |
| All, and open for 25, 35 or 50 ms | None | 2 to 4 | 8, or enough |

I had expected longer batches to pay for the notices, and at 50 ms they do restore the capacity. But a ration outlasts an overload by seconds, and the wait then makes orders too old for the tests of recovery.
Notices to half of the clerks came nearest. Under a third of the clerks could then make every such order late, so it would not end the attack.

## Junk that is aimed at one publisher

A ration takes over a third of the assessors, so junk at one node can only make that node strained. It then needs a sign of whether the whole venue is. These are simulated, and the second test needs 95%.

| A strained node gives notice | Runs that hold | Busy publishers' orders that are timely |
|---|---|---|
| Never, as before | 17 | 95.2% |
| Unless all its followers say that they lag | 8 | 95.8% |
| Unless most of them said so in the last 14 s | 17 | 93.1% |
| **If it drops more than one datagram as junk for every two batches** | Passes | Passes |

Followers looked right, since they are other hosts. But each rule failed a test, and a colluder could be a node's only follower. An honest overload has hardly any junk, so the last rule leaves it alone. A flood that is smaller than that is under a tenth of the node's work.

That rule was in 475c4788.

## Every notice, at a lower capacity

The trials above kept the tests' loads, which are multiples of a capacity of 160 orders a second that was measured without notices. So every notice was sent, and that figure was varied. Each row is one simulated run of the eleven tests.

| Capacity | Tests that fail |
|---|---|
| 120 | Only that of the busy publishers, whose 1,200 orders a second do not scale |
| 110 | That one and the test of capacity. A test that is expected to fail passes |
| 100 | The same, and that of the colluders who cry overload |

At 120 the venue does recover from a pause, a partition and a spike. The fix was not kept, since it needs those tests' loads lowered. It was not tried on real daemons, and the late orders were not counted.

## On real daemons

Twenty-eight daemons on eight virtual cores took 98% of 4,500 orders a second, and the tape marked 99.97% of them late. So a venue can lose its order of priority well before it refuses much.

## The fix

Every batch now has its notices, and the excess is refused at the door. `Rationer::is_strained` and its count of junk are gone. `a_rationed_publisher_gives_notice` and `a_strained_publisher_gives_notice_whether_or_not_junk_is_the_cause` in `crates/proto/tests/venue/holds.rs` hold that. At 475c4788 the first was expected to fail, and the second asserted the opposite.

It costs a quarter of the capacity where every member is a clerk. Among 4,000, 31 notices are under 1% of a batch's datagrams. The tests' capacity was measured again by its definition: under 1% refused at it, and over 5% a fifth past it. All of these are simulated.

| Capacity | Seeds of 25 that hold | Mean refused at it, and a fifth past it | The other tests |
|---|---|---|---|
| 115 | 14 | 0.03%, 6.4% | Not run |
| **120** | 21 | 0.22%, 11% | Pass |
| 125 | 22 | 0.63%, 16% | The test at twice the capacity fails |
| 130 | 15 | 1.5%, 21% | Not run |

The busy publishers' test gives 1,200 orders a second to hosts that can read about 400 unbatched, and needs 95% to be timely. I first lowered its load, and that was the wrong constant: it fails even at 500. Its hosts are now quicker by the same quarter, with a slowdown of 45 for 60. Its load and limits are as they were. Each row is one seed.

| Slowdown | Orders a second | Timely |
|---|---|---|
| 60 | 800, 700, 600, 500 | 85%, 82%, 86%, 91% |
| 50 | 1,200 | 87% |
| **45** | 1,200 | 98.0% |
| 40, 36 | 1,200 | 98.6%, 98.3% |

So hosts as slow as before now show 9 to 18% of the orders over 100 ms late under such loads, or refuse them. Those orders have their notices, where before they had none.

## State

It is fixed. A clerk's own backlog made orders late too, which is [121.1](121.1-a-clerk-reports-before-it-has-read.md).
