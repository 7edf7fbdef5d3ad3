# Admission

## The problem
Release 0.1.0 gave each peer one second of nominal work a second, with no total, and left several frames out. Tests with a member's valid key showed
empty fetches taking 57% of the core thread, a relay sending a victim 100 times what it received, and batches counted as flow before their signature was checked.
Notes had no cost. The aim: with 15% of the members sending all that they may, honest hand-over and repair take at most 20% longer.

## Options
| Option | Why not, or why |
|---|---|
| One bucket for each peer, and one for all | Colluders empty the common one, and the honest are refused with them. |
| Even shares only | One in 4,000 of a tenth of a core is 25 us a second. An honest neighbour at 1% loss needs about 2 ms. |
| Queue every control frame, and serve the queues fairly in idle time | The only one that would smooth a volley. It delays the stamps that time round trips, and changes every driver. Not built. |
| **A share for each, then a pool, in accounts kept apart** | Whoever is within its share is served. With no attack the pool makes the shares moot. |

Only the last was built; the others fell to arithmetic.

- **Refuse only where that saves something.** A shard or an acknowledgement costs less than reading its datagram. My first sketch gave shards a share, and a colluding publisher could have used up an
  honest relay's share at a victim, by having it forward junk. So each datagram brings 5 us free, and the parts of a batch are never refused.
- **Accounts are apart** for the same reason. An honest peer that passes on a colluder's proofs must not lose its fetches or its timed copies by that.
- **Publishers earn their relaying.** One of them has a quarter of the flow, so no even share would do. Each well-signed batch pays for its own shards.
- **Sends are counted, not guessed.** Whatever a frame puts in the outbox is added to its cost.

## What the benchmark taught
`evencast bench node --role ordinary --hostile idle,steady` runs a real daemon in a venue of 4,000 at 20,000 orders/s. 600 colluders send 15 kinds of request,
about 5,000 datagrams/s, which is more of each than the budgets allow. Each row is one run on a busy machine, so read the first column.

| Step | Core thread, idle and attacked | Hand-over at p50, us | Honest fetches |
|---|---|---|---|
| First budgets (5e6b573) | 0.70, 1.00 | 192; the socket overflowed | lost |
| Sends on a courier thread, budgets halved (fb51740) | 0.66, 0.89 | 186, 298 | never answered |
| History gives way to the flow (2bf7b96) | 0.54, 0.69 | 144, 160 | 6 s at p50 |
| A first slice within the asker's share (8698092) | 0.53, 0.63 | 143, 141 | 140 and 136 us at p50 |

Signature checks got quicker between the second and third rows.

My wrong guesses:
- That a send costs 3 us. On this link it is about 7, and sends were most of what colluders bought.
- That the core thread had a fifth to spare for serving history. It is half full at this load. Serving now takes an eighth of an idle thread and a fortieth of a busy one.
- That the slower pace would do for catching up. `check absence` went from 3.1 s to 13.5 s, which breaks a promise. While at most four peers wait, serving now takes a third
  of the thread, from a reserve of 5 s of work that grows back at the slow pace. That gave 3.2 s.
- That "least served goes first" protects honest repair. A neighbour at 1% loss asks for more than an even share among 600 colluders, so it went last. Weighting
  followers by 32 was not enough. A peer within its share now gets its first slice at once.
- That followers should get the larger share. Colluders volunteered for the free places. It goes to the near peers that the seed draws.

## Where it stands
Three seeds on three 8-core machines, 20 s each, idle before and after the attack:

| Seed | Hand-over p50: idle, attacked, idle | p99 | Answer to a fetch, p50 | Core thread |
|---|---|---|---|---|
| 1 | 120, 110, 107 us | 3.8, 5.6, 2.0 ms | 118, 94, 99 us | 0.48, 0.57, 0.45 |
| 2 | lost, 243, 131 us | lost, 33, 5.8 ms | lost, 265, 130 us | 0.66, 0.75, 0.51 |
| 3 | 115, 120, 116 us | 1.8, 5.5, 2.6 ms | 105, 107, 112 us | 0.45, 0.58, 0.45 |

The second machine was disturbed: its first idle run overflowed the socket. On the others the median meets the aim, and p99 misses it, at 1.5 to 3 times. The attack adds 0.09 to 0.13 of a thread,
and the honest flow's own bursts already fill it. A later run of seed 1, with the reserve and a quicker core (ca092bc), gave 102 and 118 us at p50, and 0.6 and 2.7 ms at p99.

## Limits
- **Volleys.** A second's traffic sent at once overflowed the socket on all three machines, and copies were lost. The benchmark's peers serve no repair, so it reports them as missing.
  Nothing above the socket can stop that, and a stranger can do it too.
- **Floods.** At 52,000 datagrams/s p99 was 11 and 12 ms on two machines, and the disturbed one lost copies.
- **The reserve.** Up to four colluders can spend it, and so take a third of the thread for 15 s in every 200. The benchmark does not play that.
- **Well-signed orders have no total.** The busiest honest publisher sends 5,000 a second, and 600 colluders can each look just like it. Any total would cut it with them. Only the venue's rate, or a price, can bound that.
- **Catching up under attack** gets a head start, and then a weighted turn among the colluders.
- Costs are constants from one kind of server. Finding an old batch of a slow publisher is undercharged.
