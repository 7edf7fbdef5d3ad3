# What each received batch costs

**The problem.** A node gave out near 90,000 one-order batches a second, and a member took 0.9 to 1.0 cores at 20,000 orders/s. The targets are 150,000 batches/s and an uneven 100,000 orders/s within 5 ms at p99, and 0.7 cores. In a burst, signatures were 31% of the core thread, and the rest was flat.

Two machines were used. **Zen 3** was a quiet one of 32 cores, without IFMA. **Zen 5** has IFMA, and was so busy that only its processor times mean anything, and those roughly. Builds are `--release`, but for the profiles on Zen 5, which have thin LTO.

## Signatures in groups

Whoever takes a signature off the bench now takes several. They share one inversion, by Montgomery's trick. With IFMA they share the eight lanes too, so the seven doublings are paid once for the group.

Nothing is verified as a batch. Each sum is still computed and compared by itself, and whatever a table does not pass still goes to the library. The formulas are complete, so no signature can make a z zero and spoil its neighbours' inverse. `each_of_a_group_gets_the_librarys_verdict_whatever_the_others_are` holds mixed groups to the library, with torsion, small orders, other encodings, no points at all, negated nonces and scalars past the order.

A lone check with IFMA gained too. The base point's table is 16 times as large, a product is carried only when it is next multiplied, entries are transposed and not gathered word by word, and each is asked for six steps ahead. These four were not timed apart.

| Microseconds a check, among 4,000 keys | Before | Alone | Of 2 | Of 4 | Of 8 |
|---|---|---|---|---|---|
| Zen 5, whole checks, three runs in turn | 9.0-10.0 | 5.9-7.2 | 4.3-4.5 | 3.3-3.6 | 3.4-5.7 |
| Zen 3, the sums alone, third best of 200 rounds | As alone | 10.0 | 9.3 | 8.7 | 8.7 |
| The same by AVX2, which lost | | 12.2 | 9.6 | 8.4 | 8.2 |

The first row is `cargo run --release -p evencast-batch --example checks`, and its "before" had thin LTO. The others are from a throwaway loop over `encode_sums`.

- **Four lanes of AVX2** (db7b5007, taken out by 5bc37e00) took the same table and steps. I had counted on 3.5 to 4.7 us. A product was 337 instructions, a quarter of them moves, since ten limbs and ten sums outnumber the registers. They tied with the four words of ADX on Zen 3, and lost on Zen 5 by 6.6 us to 5.9.
- **Division steps without branches** gained nothing: 4.9-5.0 us for a lone sum, against 4.4-5.1. They were not committed.
- **A wrong guess:** the inversion was thought to be 40% of a check. It is about 15%, since it goes by division steps already. So without IFMA a group saves only 13%.

**The roofline.** With IFMA a sum in a full group is 91 products of vectors, or about 2 us, and hashing and finding the key take 1. Without, it is 560 products of 15 ns. Fewer need larger tables, and the keys' take 32 to 48 MiB already.

## Shares of the checks

The first version had every thread take eight. Without IFMA that is 70 us, so one thread held up what five could have shared. And the few datagrams of a turn that carry no orders counted as a group, which ended the helpers' time for the group before. A full core thread then spent 0.24 cores on sums. Now a thread takes its share of what waits, and at most four while others are awake, and such datagrams extend the helpers' term.

    evencast bench node --clerks 31 --seconds 2 --role ROLE --rate RATE --seed SEED

| Zen 3, p50 / p99 in us, seeds 4200 to 4202 in turn | Eight at a time | With shares |
|---|---|---|
| Uneven, 100,000 orders/s | 386 / 5,320; 334 / 2,801; 303 / 4,122 | 333 / 1,996; 366 / 2,598; 322 / 5,238 |
| Even, 150,000 | 669 / 9,281, on the first seed alone | 270 / 1,524; 397 / 6,217; 380 / 5,390 |
| Even, 180,000 | | 408 / 7,491, on the second |

No order was missing. The two changes were not timed apart, and under the uneven flow their gain is within the noise. The node took 2.7 to 3.0 cores for the uneven flow, and 6.8 for the even one, of which helpers took over 4.

**These runs had the subscriber's wait for openings switched off.** The rig then opened every chain just before its first order, which ec139a81 has since mended. With that wait, an even 120,000 had a p90 of 2.1 s, while the API's reader took 0.74 cores. So a subscriber is slow to catch up behind thousands of held openings in a very large flow. I did not trace that.

## The flat rest

It was cache misses, one after another, and each atomic step waits for the stores before it. Each table is now asked for in a short loop over the group, by prefetches that do not block. A group goes to the log under one lock. The roster no longer shares a cache line with the counts of its `Arc`, which the core thread changed for each batch while helpers read the venue's name.

| Zen 5, an even 50,000, us a batch on the core thread, one profile each | Before | After |
|---|---|---|
| The books, without the log | 1.7 | 1.0 |
| The log | 1.2 | 0.6 |
| Naming batches for digests | 0.6 | 0.3 |
| Following blocks | 0.7 | 0.6 |

The second profile leaves out 0.3 us for assessors' draws, which only that run made. On Zen 3 at an even 150,000, with the openings' wait still spoiling both, the median hand-over was 669 ms before these changes and the groups, and 14 and 49 ms after.

- **Datagrams are no longer decrypted twice in a backlog,** but for those of posts. The keyring had ended that. They are still boxed, and the intake costs about 1 us each.
- **The fixes after 8faa7a69 cost nothing that I could measure.** In turn on Zen 5, that release took 1.05 and 1.22 cores, and 7a1e0716 took 1.06 twice. Shards, their tree and copies took 7.5 and 9.9 ms a second, against 7.1 and 8.5.

## Simulated bursts

A node that carries 150,000 batches a second spends at most 6.7 us on each with its datagram, where the simulator charged 11.9. A trace of the full core thread gave 2.0 to opening the datagram and 3.7 to the batch, and the intake keeps its charge of 1.0. The simulator charges those under a backlog, in venues of 500 or more. Without a backlog its charges stay.

The commands are the `surge` jobs of bench/measured/jobs.py. All figures are simulated, at p99, on seeds from 19702, and nothing was refused.

| Scenario | Hand-over before, on seed 8123 | Now | Head start |
|---|---|---|---|
| burst-from-all | 20 ms | 0.24, 0.25 ms | 0.18 ms |
| burst-upon-burst | 67 ms | 0.26, 0.25 ms | 0.18 ms |
| The same with 0.1% loss | 67 ms | 0.26 ms | 0.21 ms |
| wave | 23 ms | **9.5, 8.3, 9.6 ms** | 0.17 ms |

The whole gain is from the charge. No real venue has run these bursts, and the rig's node is told its distances, so a real estimator's work for each batch is not in that charge.

## What stands in the way

- **The wave** brings 400,000 orders/s, and the core thread is charged 10 us to wake a forwarder for each shard that it relays. With that charge at zero, a trial went from 8.6 ms to 4.0. The daemon pays only when a forwarder sleeps, but no benchmark has timed a relay in a wave, so the charge stays.
- **150,000 batches/s is carried, but within 5 ms in only one run of three.** The core thread is full: 0.23 cores are the kernel's, and 0.17 are sums that it still takes from helpers while it waits for them. No other function has over 0.025.
- **A member's cores did not move on Zen 3:** 0.86, 0.92 and 1.09, against 0.85, 0.97 and 0.99 in turn. At 20,000 orders/s groups are small, and none of this helps a lone batch without IFMA. The core thread spent 0.29 cores in the kernel and 0.12 on signatures. So 0.7 needs fewer wake-ups, and not cheaper batches.

The new charge was taken back for a while, since it uncovered [202.4](bugs/202.4-floods-hide-a-moved-address.md). The simulated figures of this page are of 06d24620.
