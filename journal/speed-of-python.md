# The speed of publishing from Python

**The problem.** Python sent 8,000 orders/s on a quiet machine, and its writer 5,500. Both had to reach 40,000. On a busy machine [the rig](every-interface.md) gave 2,500 and 3,800, where Rust gave 167,000.

**The roofline.** A caller and the publisher's thread share one interpreter, so 40,000 a second allows 25 us for all that an order costs. A call of a Python function takes 0.04 to 0.15 us here. But [each `submit` waited](signals-in-python.md) until the thread had written its order, and those two changes of thread took 120 to 400 us.

## The options

These ran in turn, twice, on six cores of a machine whose load was about 180. Each sent 150,000 orders of 20 bytes, and another thread waited for each confirmation. The pure writer did not yet claim runs.

| | Publisher, orders/s | us of processor for each | Writer, orders/s | us for each |
|---|---|---|---|---|
| **Pure Python, with fewer hand-offs** | 31,000 and 32,000 | 23 | 20,000 and 20,000 | 39 |
| PyO3 over the Rust client (d61f217a) | 83,000 and 78,000 | 10 | 109,000 and 111,000 | 7 |

**The wrapper is 2.5 to 5 times as fast, and would write the rules once.** It would replace 1,900 lines, and the understudy with them, since a Rust thread needs no interpreter to renew a lease. It lost on everything else:

- Its install needs a Rust toolchain and a C compiler, and took 5.8 minutes of processor time. The project publishes no wheels, and today's client needs nothing but Python.
- The Rust client needs Unix sockets, so Python would lose Windows. Programs that put the source on their path would stop working.
- The trial has no options or errors, and no answer to a signal during a wait or to a fork. The pure client has tests of each.
- Keeping both would write the rules three times.

If wheels are ever published, the wrapper should replace the pure publisher and writer.

**Letting the node decide** was not built. A writer reads its outcomes from blocks, because another node's copy may be the one that stands. The node could say just "these turns stand, but for these". Timers put the blocks at 6 of a writer's 31 us, and the two acknowledgements at about 7 of a publisher's 22. That would not have touched the hand-off, and a client would need today's rules as well for older nodes. It is still the best way to keep a client in a third language small.

## What each change gained

Each row adds to those above it. They are single runs on the busy machine, where the same code varies by a third, so the processor's time says more than the rate.

| Change | Publisher, us | Writer, us |
|---|---|---|
| Before, by the clock | 400 | 260 |
| Callers wait for the thread only once in 0.5 ms, beyond a burst. Ids come from one `os.urandom` for 512, since that call lets go of the interpreter. An order has a lock only if somebody waits for it | 25 | 48 |
| One call decodes an acknowledgement, the sweep calls nothing for a fresh order, and enum members are constants | 15 to 22 | 31 |
| The writer claims up to 64 turns at once on its understudy's board. Timers put the sending at 10.1 us before, and 7.2 after | | About 3 less |

The rest is flat. Collecting garbage takes 2 to 3 us.

**What failed.** Cheaper fences on the board, by `release` and `acquire` in place of `with`, gained nothing that the noise did not hide.

**Runs.** A claim of several turns must fail whole. Otherwise an understudy that had taken the first would send the rest, and the first order would come after them. So the understudy ignores a run whose first turn it has taken, and the writer then marks that run as lost. A test sticks the writer at every pair of fences.

## The result

`interfaces.py` sent 200,000 orders of 20 bytes. With the machine's load at about 20, one run gave 56,600 a second for a publisher and 34,900 for a writer. With it at 80 or more, six runs gave 30,000 to 45,900, and 22,100 to 30,000. **So the writer has not reached 40,000**, and the publisher did so in only two runs of seven. Neither was timed on a quiet machine. Having the node sum up a writer's turns is the next step.

At c5db49c5, with a release build of the node and the machine's load at about 100, five runs of the writer gave 41,000, 43,700, 47,000, 53,800 and 55,100 a second. So it has since reached its target, though still not on a quiet machine.

## What it costs

A caller that ends a long burst and goes on computing in Python keeps the interpreter, so the burst's last orders wait. These are medians of 15 bursts in ms, each followed by 40 ms of computing.

| Orders in the burst | The last, from its own `submit`: before; after | From the burst's start: before; after |
|---|---|---|
| 100 | 0.1; 0.1 | 16; 11 |
| 300 | 0.2; 6.4 | 64; 31 |
| 1,000 | 0.1; 6.8 | 149; 41 |

My first allowance was 64 orders. A burst of 100 then ended after 28 ms, against 16 before, which a market maker would have felt. So it is 256. One long call that holds the interpreter holds those last orders for as long. Their timeouts and expiries still run from their `submit`, and a program that exits hands them over first.
