# Making one machine behave like two hundred

Figures are from a 32-core Xeon VM that other work shared. Unless it says otherwise a run had 12 of its cores, 100
nodes and the `direct-ping` estimator, which is ready in 2 s and as good as `anchor` when nobody lies. The knobs for
these trials were throwaway edits and are not in the history.

## Which time is the read time?
All copies of a batch fall due at one instant, and each delivery wakes a process. I expected 20-25 us of the hub's time
for each, which at 200 nodes would have been over a millisecond on four threads, and so I was ready to count reads from
when the model wanted them. A trial first: four threads, 200 sleeping receivers, time to the last copy.

| Receivers | p50 | p99 |
|---|---|---|
| Not woken | 98 us | 287 us |
| Ordinary threads | 275 us | 519 us |
| `SCHED_IDLE` | 256 us | 451 us |
| Pinned | 228 us | 403 us |
| Pinned, `SCHED_IDLE`, cores kept from halting | 172 us | 200 us |

About 5 us each, so the honest figure was affordable. The read time is the clock just after the kernel has taken the
frame, lateness included, and the report gives the other figure beside it (`head_start_less_lateness_us`). For that each
frame has its own system call. Keeping cores from halting lost in the real lab (p90 1,162 us against 250), where the
spinners compete with real work.

One thread routes and several deliver. The model's mutable state and the colluders then need no lock, and since delay
counts from the ring's timestamp, the router's lag (10 us at p99) matters only when it outlasts a trip.

## Senders against everyone's signature checks
The first run had a head start of 5.9 ms at p50, with a hub that was 4 us late. When a batch lands, every node checks
its signature at once, and the next publisher's sender waits behind them. No real venue has this problem, so the lab
should remove it without touching the daemon. Without root a thread cannot be raised, but the others can be lowered.
At 300 orders/s:

| | p50 | p90 |
|---|---|---|
| Nothing done | 1,692 us | 6,451 us |
| All but the sender `SCHED_BATCH` | 1,183 us | 4,487 us |
| Two cores kept for senders | 193 us | 368 us |
| All but the sender `SCHED_IDLE` | 157 us | 202 us |

Lowering only the core thread did as well on head start, and better on added delay (p99 11 ms against 28), because the
log's writer is on an order's path. `nice 19` with 200 us turns gave a p90 of 728 us against 245 at 500 orders/s. Short
turns under `SCHED_IDLE`, which I expected to cut the added delay, did not, and made the p90 four times worse.

Pinning each core thread to one core (3c28e49) was the same on a quiet machine and a disaster on a shared one: a
simulation that took one core starved the nodes pinned there, and added delay went to 290-830 ms. They float again
(a0d7e0c). If half the cores are busy at the start, the lab neither spins nor lowers anything to idle, and says so.

## Where the rest went
- **The disk's interrupt.** The router read frames over 1 ms late at p99. I blamed kernel workers. The virtual disk has
  one interrupt, on the last core, which is where I had pinned the router. The lab now leaves that core alone: 9-17 us.
- **Loss.** At 100 nodes the 99th-percentile honest peer is the last one, and 0.01% loss touches 0.84% of batches, and
  the next few behind each. So p99 was the repair time, 4-7 ms. Small venues now send each small copy twice.
- **A burst that is late before it starts.** 4% of bursts reached the sender after their first departure, because the
  core thread lost its core between booking and handing over. Moving the whole burst cut copies over 1 ms late from
  1,181 to about 410. The daemon now does that.
- **Relays.** At 200 nodes and 1,000 orders/s, p50 was 270 us and p99 45 ms. Thirty-three batches had gone through
  relays to save about 100 us of smear, and the relays were over 3 ms behind. Small venues now relay much less readily.
- **Signatures** were 46% of all the nodes' CPU. See signature-check.md.

## The hub was half of the head start
On a Zen 3 VM a frame costs a courier 4 to 9 us, and a batch for 100 nodes is 200 frames. I blamed the tail on couriers that lost their core, and let them take
each other's overdue frames (6a0d1c4). That evens the lateness out but makes each frame dearer. At a light load it was their number that mattered. Head start in us,
p50 / p99, `direct-ping`, two runs of 5 s each:

| | 100 nodes, 200 orders/s | 128 nodes, 1,000 orders/s |
|---|---|---|
| Six couriers, each with its own hosts | 410 / 1,185, 402 / 1,431 | 518 / 2,495, 516 / 2,747 |
| Six that help each other | 437 / 5,107, 431 / 1,203 | 505 / 1,577, 495 / 1,687 |
| Twelve | 230 / 723, 229 / 692 | |

At the higher load the nodes need the cores: with 6, 8 and 10 couriers hand-over was 9, 15 and 17 ms at p99. So the number now follows the load (35c5fe8), and
another program's nodes, whose needs are unknown, keep all their cores. Holding back logs and traders too made hand-over 26 to 30 ms, and fairness no better.

## Nothing left behind
A parent's death signal misses grandchildren, and follows the thread that forked. So the nodes live in a process
namespace whose first process only reads a pipe from the lab. When the pipe closes the kernel kills the rest, and a
second shell, outside, removes the directory. A private tmpfs would have needed no cleaning, but it would also have made
every fsync free. Processes start by `posix_spawn` from a thread that has entered the host's namespace, since a fork
would write-protect the hub's memory in mid-run.

## Four thousand processes
Started at once, a node had met 1,745 of its 3,999 peers after 400 s. Sixteen million greetings, each asked again every
7 s, are more packets than the hub carries. Growing the roster in waves of a million pairs (aa5e577) was not enough: 2,447
members after 420 s. A courier that is far behind now hands over all of one host's frames together, which wakes it once
(cb887da). 2,000 members then took 87 s where they had taken about 300.

## A rented machine was worse
A 32-core AMD VM with nothing else on it waited 49-129 s for its host in runs of 40 s. The lab's own lateness there was
3-133 ms at p99. Check `lateness_us` before believing a head start.

4,000 processes did start in the end, at d734d2a on 30 cores of the Xeon: 609 s until all were ready, and then every copy of 26 orders was delivered. It used the
`none` estimator, so it shows delivery and nothing about fairness.
