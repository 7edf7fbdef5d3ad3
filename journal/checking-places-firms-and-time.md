# Checking places, firms and the venue's time

A model that wrote none of them tried to break the fixes of 83.5, 121.1 to 121.4, 110.3, 116.3 and 123.1 to 123.6. It used real daemons and the debug binary, on cores that other work kept very busy. Each row is one run unless it says otherwise.

It found [130.1](bugs/130.1-an-older-writers-order-is-doubled-after-an-absence.md), which is fixed, and [130.2](bugs/130.2-notices-slow-busy-publishers.md) and [130.3](bugs/130.3-a-live-order-has-the-former-firm.md), which are open.

## Places

Six nodes had four clerks and no delay between them. A trader at a node that was no clerk sent 50 orders a second. Each fault lasted 8 s, but for the outage of 4 s. The lag runs from a block's end until a reader had it.

| Fault | That trader's late orders | Worst lag |
|---|---|---|
| None, before and after | 0 of 330, and 1 of 328 | 0.07 s |
| All clerks paused for 0.25 s in every 0.5 | 0 of 483 | 0.30 s |
| The same for 0.35 s | 9 of 483 | 0.40 s |
| The same for 1 s in every 2, which is past the stated limit | 168 of 457 | 1.04 s |
| One clerk paused for 3 s in every 4 | 2 of 482 | 0.26 s |
| Two clerks paused so, which leaves no quorum | 0 of 482 | 3.07 s |
| Junk from three processes at one clerk, at all, and at the publisher | 3, 0 and 8 of about 478 | 0.18 s |
| Two clerks stopped and started | 6 of 529 | 4.47 s |
| Each clerk publishes 5,000 orders a second | 47 of 477, and 35% of the clerks' own | 0.35 s |
| Each is offered 12,000 | 7 of 479, and 19% of the clerks' own | 0.40 s |

The tape went on whenever a quorum ran. No order's time was before its instant, but no altered node tried to backdate one: that is covered only in virtual time.

In the script of 121.2, two clerks of four are stopped and started 22 times. It passed.

**The late orders under load.** I took these for a fault of the new wait, since nearly all had reached the clerks in time. But they went with the machine's load, and a longer hold removed them. A notice has only 2 ms to spare, so most likely a publisher that waits for a processor sends it too late. Notices' arrivals were not recorded.

| 20,000 orders a second | The machine's load | Late batches of the four publishers |
|---|---|---|
| The default hold | 115, during a build | 37% |
| The same at 475c4788, a release build | Not noted, just afterwards | 6% |
| The default hold | 59 | 0.3% |
| `hold_ms = 70` | 69 | None of 9,366 |
| The same at 475c4788 | 50 | None of 9,936 |

So these runs did not reach the backlog of 121.1 at either commit, and do not show what that fix gains.

## Firms

`tests/record/load.py` has a new fault, `firm`. With `writers=1` it now also records a subscriber at every node, and checks that each order comes once and under the tape's firm. `plant_writers.py` caught all 19 of its planted breaches.

| Run | Result |
|---|---|
| A node is killed, cut off or paused while a firm gains a node, with an older and a newer writer | 130.1 in three forms of six, and in none after its fix |
| Seed 1301 with rival writers, and 25 faults | Once, Turns, Fence and Expiry held, and no subscriber stalled. `Firm` broke, which is 130.3 |
| Seed 1302 with six nodes, 40 ms of delay and 19 faults, of which five were changes of firm and four wrong clocks | Every promise held, for 58,954 confirmed orders |
| Seed 1303 with rival writers, 100 ms of delay and no fault | None of 17,450 copies was held, which would have made it `replayed` |
| The scripts of 121.3 and 121.4 | Both passed |

## The venue's time

Four clerks and a member had raw clocks that were off by +4%, +4%, -4%, 0 and +10%, by a preloaded library. A writer traded throughout.

| Step, in turn | Each node's time, less the true time |
|---|---|
| Calm, a restart of all, and a pause of three clerks | Within 1 ms |
| The same restart from 475c4788's clock files, where a node had been 483 ms ahead | Within 1 ms after it |
| One clerk's clock steps an hour ahead, and back | Within 10 ms |
| The member's steps back 5 s | Up to 25 ms at the member |
| One clerk's is slewed 0.5 s back, and ahead again | Within 15 ms |
| All step back 2 s. The clerks restart in a time namespace that is a day ahead, and then outside it with clocks 3 s further back | Within 25 ms |
| All clerks' clocks are slewed back 0.6 s | The time follows them all the way |

The last row is short of the stated allowance of a second. A host whose oscillator is wrong never has the calm that earns that allowance, so the limit was stated too narrowly. The guarantees now say so.

Times on the tape never fell. All 50,130 confirmed orders were on it once, and none that had ended otherwise. In a first run the time lost 3 s at the last restart. My library had scaled the namespace's offset too, and the loss went once it did not. The script of the one-way queue passed.

**Closed connections.** Eight clients sent orders with expiries while their node's time fell: a publisher and a writer, in Python and by the command, of this release and of 475c4788. With one fall of 45 ms, all 98,559 orders counted once and in turn. With six falls of 0.9 s and a kill after each, exactly the confirmed orders counted, once and in turn. The Rust library ran only as the command.

**With right oscillators** the same steps kept every node within 22 ms, including the clerks' slew back, and all 52,469 confirmed orders counted once. A slew ahead by 0.6 s then outlasted the allowance, and left the venue 173 ms ahead. That faded by about 1 ms a second, and the nodes agreed throughout.

Owners of posts were not tried.

## The tests that those commits changed

| Test | Verdict |
|---|---|
| `CAPACITY` in `overload.rs`, from 160 to 120 | **It was truly measured, and every limit is kept.** Of 25 simulated seeds, 7, 21, 20, 14, 3 and 0 hold at 110, 120, 125, 130, 140 and 160. The other tests' loads are multiples of it, so they are as strict in proportion and a quarter lighter in orders. The definition fits 125 too, where the author saw the test at twice the capacity fail |
| `busy_publishers_meet_their_rations…` | **It was weaker**, since its hosts were made quicker. The former case is back as an expected failure, 130.2 |
| The two tests of notices in `holds.rs` | Stricter. One was expected to fail, and the other now wants a notice in both cases |
| `only_waits_past_the_target_are_a_strain…` | Deleted with the method that it tested |
| `an_order_has_the_firm_of_its_time…` | As strict. Its blocks end a nanosecond later, so each instant names the same block under the new rule |
| The expected failure of 116.3 in `steady.rs` | Its successor in `clock.rs` is stricter, since it goes through a server. Falls of up to 10 ms are let pass by design |
| The expected failure of 110.3, and `counts_a_stop` | As strict. They save what a node now saves, and the first must now pass |
| Three tests in `test_node_clock.py` | As strict. They have two clerks, and each still fails unless the time falls |
| The test of a saved step in `clock_file.rs`, and the rigs of the clerks, of posts and of the venue's time | As strict. The new options are off in the old tests |
