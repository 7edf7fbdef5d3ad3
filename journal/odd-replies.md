# One odd reply is not a fact

## The problem
On real routers, 16 of 34 listed venues of 20 were fair. In most of the others honest members were 2 to 30 ms late, as `uplink` or `branch`, where there was no queue and no branch.
The model had never shown it, because its routers all answer within 200 us. So I first gave it the `noisy` profile, and gave the rehearsal the same noise (`HELD`).
Every router holds one of its own replies in five for up to 32 ms. Half do so reply by reply and half in spells, so that two probes sent together prove nothing. Hosts stall for 1% of the time.

The tracker then failed as it does on real routers, and it failed as badly at one reply in fifty.

| Simulated | Before | After |
|---|---|---|
| 100 listed `noisy` nodes, seed 1: head start at p50 and p99 | 30.6 and 32.1 ms | 172 and 621 us |
| The same on `clean` | 169 and 412 us | 170 and 452 us |
| 120 rehearsed venues (seeds 20001-20060) with a member 500 us off: no noise | 14 | 14 |
| One reply in fifty held | 85 | 14 |
| One in five | 106 | 14 |

I worked on those seeds. [Real routers](#on-real-routers) had fresh ones.

## The causes
| Where | The old rule | What it took for a fact |
|---|---|---|
| The uplink | Any two of twelve checks made a margin, for a minute. The latest check alone was taken off every sample | Two unrelated late replies |
| A gauge | Any two slow samples in a row were a rise. Any two among eight were a branch, and its width was the slowest ever seen | The same |
| The census | The widest branch of any way was kept for good, and subtracted from every way that was not yet sounded | One unlucky way |
| A first sample | Two samples of any size were enough to credit | Two late replies, 4% of the time |
| A reply that waits for a check | It was released only by a check's answer | In one city there may be no way out to check, so one late reply froze that router's gauge for good. Six of the 120 venues never started |

## The rule
Noise only adds, and by another amount each time. So the least sample counts at once, and a higher one only when it recurs: three of the last sixteen within 200 us (`level.rs`).
At one in five over 32 ms, three in a row agree about once in a million samples, where any two in a row come once in 25.

Real routes also jitter and creep, and have no level. So a rise also counts after ten high samples in a row, or after three if it is under 1 ms, when a mistake is cheap.
The census takes the third widest branch, since among 500 ways chance makes a level or two.

## A queue must not hide in the noise
Recurrence alone lets a neighbour hold a queue that has another depth each time, for a fifth of the time. To one router's replies that is exactly a busy CPU, so no rule on them can tell.
But a queue delays every packet, and a CPU only its own. While the checks differ, each now leaves with an echo to a second router, and counts for the lesser delay.

| Option | |
|---|---|
| Two echoes to the same router | A busy spell holds both |
| The host's own gateway as a control for stalls | A neighbour can load it, and so excuse its queue |
| Require that the two routers agree | A second queue, on the way in, would make them differ. The lesser of the two cannot be lowered that way |
| A member's gateway as the witness | Its member can slow it while its baseline is taken. It is used only where no station will do, and drawn from the whole venue |

A stall does delay both. So a margin now lasts in proportion to its evidence: a second for each sight, and twenty times as long as the queue has stood. A stall of 250 ms is forgotten within seconds, and a pulse of 3 s counts for the minute.

| Step, at one reply in five | Rehearsed venues with a member off | That never start |
|---|---|---|
| Before | 106 | 11 |
| Recurrence, witnesses and the shorter memory | 48 | 13 |
| The witness held to its own flow, and gateways as witnesses in one city | 23 | 13 |
| Waiting replies released when there is no check | 14 | 0 |

## Wrong guesses
- **That a witness could be held to its station's floor.** The floor is that of the quickest ECMP branch, and the echo often takes another. The difference recurred at every held check, and became a margin of 1 to 4 ms. The witness now repeats the very echo that was quickest.
- **That the venues which never started were my doing.** They were the frozen gauge, which the release has too.
- **That the fifth deepest of sixteen readings would do for an uneven queue.** It left half of that queue unmet. Once a queue is believed, a check that its witness seconds counts in full.
- **That a memory in proportion would do for every pulse.** A tester, a model, held 30 ms for 250 ms in every 12 s. Each pulse was forgotten before the next, and paid again, which the release had not allowed. A steady depth that comes back within a minute now counts for the whole of it.
- **That a gateway's cap would age out soon enough.** One sample from a route that was shorter for 300 ms capped a site for 48 s. The test had passed by its dice. A level far above the cap now replaces it.

## On real routers
These ran on 32 quiet cores, once each, with `evencast routers run --seed 22001-22016 --members 8,20 --facts listed --jobs 32 --patience 60`.

| | 8dbe794 | This rule, and the tape |
|---|---|---|
| Fair, of 16 venues of 8 members | 12 | 13 |
| Fair, of 16 venues of 20 | 16 | 12 |
| A liar gains, or a member is over 2 ms late while its sender says `fair` | 0 | 0 |
| Four sites whose routers hold one reply in five: orders read over 2 ms apart, of 480 | 45 | 0 |

**So the aim of 95% is missed, and the drawn venues show no gain from this rule.** A quiet rig holds back no reply, and the release did well on it. The 16 of 34 that prompted this work must have come from a rig that stalled.
Three venues of 8 failed on both sides: two by a listed slowness, 3.6 and 5.0 ms late, and one by 1 ms with no cause given.

In the four venues of 20 that failed only afterwards, the rig's one thread for the wires was behind on 59 to 81% of frames, and one never started. That build also had the tape, whose clerks talk all the time.
One venue of 8 carried 14,360 frames with this rule alone, and 35,159 with the tape too. So the tape is the likely cause, but I did not run those four without it.

An earlier run of this rule with no tape, on seeds 21001-21014 and a host that was short of CPU, had 23 of 28 fair. Four had a member 0.7 to 1.2 ms late. In the fifth a liar gained 1.4 ms, and the rehearsal of that seed shows it behind a flooded router and unequal cables.
Subtracting the widest known branch from a router that answers no datagram would end that gain, and make about as many honest members late by as much. I did not build it.

## Costs, and what is left
- A new queue takes three checks to be believed where it took two, and a rise three samples. A check also waits for its witness, which may be far away, but eight checks in a row need none.
- A queue that is full for under about a twentieth of the time, at a new depth each time, is not met. That is the price of not believing stalls.
- A router whose delays come in a few fixed sizes would recur. The witness covers the uplink, but a gauge would take that for a branch, and three in a row for a rise until the next prompt reply.
- The 14 rehearsed venues that are off with no noise have other causes: a listed slowness that this sender's way does not meet, a flooded hop, and [a flood that hides the quicker of two cables](bugs/5.7-other-lies.md).
- After bursts in the uplink, a surveyed peer is now wrong less often, but [early where it was late](bugs/25.3-restart-under-a-bursty-queue.md).
- The rule did not shrink the code. It added about 250 lines besides tests, for the witness and the memory. What fills `uplink.rs` is the choice of the router to check, and what fills `standing.rs` is the shapes of sites. Neither is about noise.
