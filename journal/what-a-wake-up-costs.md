# What a wake-up of the core thread costs

**The problem.** In a lab venue of 100 daemons, each wake-up of a core thread cost 139 us of processor. A bare wake-up costs 10 to 35, and a signature 11 to 17. The suspects were the 17 parts that each turn polled for their timers, the errands and clocks of each turn, and cold caches.

**The answer is cold caches.** No function stands out. A turn runs through several hundred, and each costs a miss or two.

## A venue of 100 daemons

This is b03e568d with wire 5's number, on 32 quiet cores of Zen 3, in a virtual machine that has no cycle counters:

```sh
TMPDIR=/dev/shm perf record -F 1000 -e cpu-clock -- evencast lab run --seconds 10 --colluders 0 --nodes 100 --rate 1000 --vouch all --pin-subnets
```

The daemons took 21.4 cores: core threads 10.9, clerks 4.2, tapes 2.9 and senders 2.1. The core threads' part divides like this. Microseconds are for each of about 66,000 wake-ups a second, and the smaller rows are sums of single functions, so they are rough.

| | Cores | us |
|---|---|---|
| The kernel's switching, waking and timers | 1.7 | 25 |
| Its reading, writing and sending | 2.0 | 30 |
| Signatures | 2.4 | 36 |
| Errands, clocks, health and polling for timers | 0.9 | 14 |
| `malloc` and `memmove` | 0.55 | 8 |
| Ciphers and hashes | 0.6 | 9 |
| The estimator's and fairness's notes of each arrival | 0.45 | 7 |
| The log, and reading it back for the subscriber | 0.5 | 8 |
| Everything else, none over 0.06 | 1.8 | 27 |

Tiny functions show the price of a miss. The kernel's `fdget`, which is one load, took 0.9 us of each wake-up. `subtle::black_box`, which does nothing, took 0.3. Some 2,000 threads share 32 cores, so each wakes where another process ran last, and under nested paging each page that it touches costs a long walk.

**My wrong guess was the timers.** `poll_timeout` and all that it calls took 0.08 cores of 10.9. A table of timers alone would gain nothing that could be measured. What counts is how many pages of code and data a wake-up touches, and how many wake-ups there are.

The first three rows come to 6.1 cores before any of our logic runs. So 7 cores for the whole venue cannot be reached by mending the core thread's own code alone.

## One member among 4,000

`bench node --clerks 31 --role ordinary`, at 20,000 orders/s, on three cores of a busy Zen 4 with IFMA. The daemon took 1.18 cores, and its core thread 0.70.

| The core thread | Cores |
|---|---|
| The kernel's switching, and waking the client | 0.12 |
| Its reading and writing | 0.12 |
| Signatures, besides 0.05 on a helper | 0.14 |
| Ciphers, most of it waiting for each peer's key to load | 0.05 |
| `malloc` and `memmove` | 0.04 |
| Hashing | 0.015 |
| A dozen tables by publisher: fairness, tails, the log's index, keys, rations | 0.08 |
| Everything else | 0.13 |

Here the code stays warm and the data does not: each batch looks its publisher up in about fifteen tables of 4,000 entries.
