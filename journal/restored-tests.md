# Putting back the tests that were eased

A model read the 758 commits before release 0.4.0, and listed the tests and promises that had been loosened, often just after a failing run. Another model put them back, and wrote this. The machine had a load of 100 to 300 on 32 cores throughout.

| What had been eased | What it is now | What that showed |
|---|---|---|
| One form of `mute-router` might do 400 us of harm, after a run had shown 252 | Every form is held to 250 us | It passes. Later changes had made the excuse needless |
| The lab's check of the tape passed with no order confirmed | It needs a confirmed order, and the lab waits up to 120 s for the first | It passes |
| Only owners that had seen a queue had to leave their peers to their posts, and the case of four posts was gone | Every owner must, with 4 posts and with 60 | Four posts fail, which is [83.3](bugs/83.3-four-posts-leave-peers-behind-a-queue.md) |
| A moved site's credit was checked at one moment | Every credit is checked until the fourth miss, at a start and when idle | The old form fails, since a starting node has no credit to give until after that miss. From then on the gateway counts as silent by nature, so the old form asked for more than the fix of 59.3 gives |
| A test that hung was ended after an hour | It has 30 minutes | |
| A property of the log's rewinds had 8 cases | It has 30 | |
| `spoil-tape` damaged only segments | A third of its damage goes to the notes beside them | No long record has played it yet |
| Retention had lost its numbers, and Recovery and Innocence a sentence each | They are back | The code still had those numbers, and the checker still judged both sentences |

The list also named the tracker's tests of bursts. They were loosened only in [a design that lost](one-tracker.md), and `track/tests/growth.rs` still allows the old 10 s.

Four tests of real relays and lenders had asked only that some order needs no repair, since a busy machine makes copies late. They have their old limits again, and passed 20 runs of 20 at a load of 50 to 120.

Some tests of the core had named the clerks so that the faulty member was none. With every member a clerk, five such venues passed, and they now have the default clerks. Two still name them. One revokes a key while another clerk of four is down, which is [7.2](bugs/7.2-stray-under-an-old-key-stops-the-start.md). The other revokes 14 keys of 16 at once, and a tape that went on after that could fork. The two false founders stay 2 of 10 clerks, since 2 of 4 are more than the tape bears.

The core's tests and `check sim` still run an ideal consensus. [The real clerks have their own seeded test](the-whole-tape-under-faults.md), and the manual now says which test covers what.

## New seeds

| Option | Verdict |
|---|---|
| A seed for each tree, as once before | An old bug then refuses an innocent change, by luck |
| More fixed seeds | They find nothing after their first run |
| **The fixed seed decides, and CI also reports on one new seed** | Chosen. Its weakness is that somebody must read the warning |

## The real sender

CI allowed real daemons 5 ms, and checked only that no copy was early.

| Option | Verdict |
|---|---|
| Bound the lab's median head start, less the lab's own lateness | It was 6.1 ms among 8 honest nodes on the busy machine |
| Bound the least lateness in the lab | Its estimates were up to 3.3 ms too low there, which would hide an error of the sender |
| **Give one daemon its distances, on loopback** | Chosen. The kernel stamps each copy as it leaves, whether or not its reader is running |

Load only makes a copy later. So `tests/operate/sender.rs` allows no copy to be 250 us early, and publishes until each peer has had ten that were under 250 us late. It passed 20 runs of 20, and failed with one distance a millisecond too long, and with one as much too short. It would miss a sender that is late only some of the time. That still needs `bench/real_time` and a quiet machine.

## Scripts that time real daemons

The scripts of 31.9, 35.2 and 5.4 stay out of CI. As the load rose towards 300 they failed 3 runs of 10, 2 of 9 and 2 of 11, mostly because a control showed a lead too. I tried a shaper five times as slow for 5.4, with a limit of 5 ms. Its control then read 8.9 ms apart, so I took that back. Their wires are threads of Python, which starve with the daemons. They need tests in virtual time.

## The check of the known issues

The page had said that it was complete, and a reading of the journal found 57 things that it left out or understated. A bug's state was only in its prose, so no check could read it. It is now a mark in the title. One list of open bugs was the other option, but it would have been a second copy of the page. A bug that has no test in CI says so in its mark, where a search finds it.

## Two later changes
| What had been eased | What it is now | What that showed |
|---|---|---|
| 2e6959f4 let a head start of 9,000 us be wrong by 500 | It may be 0.1% high, which is the histogram's own rounding | The product was right |
| 87fef95d played a false clerk that feigns an old roster only on wire 4 | On wire 5 that clerk gets a roster of the right number that revokes nothing | It passes. If a clerk may enter an epoch without its roster, this case forks the tape. The one case that had been left on wire 5 then failed too, but made no fork |
