# Changes on the sender's own side

A model wrote this. Three bugs came from one habit: a sender saw a change, picked the likelier of two explanations, and was wrong in the direction that makes a peer early.

## A queue, or a clock
A rise in every other publisher's offsets was taken for a queue that points inward, which needs no margin. [A step of the clock](bugs/76.2-clock-step-hides-a-queue.md) raises them too, and so do a change of the venue's time and a lowered credit for this site.

| Option | Outcome |
|---|---|
| Take offsets on the monotonic clock | Not built. It mends this host's steps, and makes the same bug of a step that the whole venue takes |
| Take every queue to point outward | Not built. It is the simplest, but inward pulses would then make honest neighbours 16 ms late, [as they once did](own-uplink.md) |
| **Count only a rise that came with the queue** | Built. It needs no word of the cause |

Baselines are renewed while the checks find the link empty. A queue that has pointed outward does so until it ends, and a rise that the queue has no room for is left out from then on.
The cost is that a queue which truly turns inward keeps the neighbours late until it ends. A step that falls between the last copies before a queue and its start still hid as much of it, until [123.5](bugs/123.5-a-step-just-before-a-queue-hides-it.md).

I had thought that a standing inward queue is known for as long as it stands. A test showed that the allowance for drift ends that after 2 s, as it did before.

## A queue, or a longer way to the anchor
The uplink is checked at the sender's own anchor, and whatever stood on the way there was taken off every credit. That is right only for the stretch that all copies share. It was wrong when [a link past it grew](bugs/76.5-link-below-own-anchor-grows.md), and when [the checks took a detour](bugs/76.6-detour-to-own-anchor.md).

| Option | Outcome |
|---|---|
| Count every site behind the anchor as a neighbour | Not built. A queue in one uplink would make a whole lot late, and every busy sender would check 25 times a second |
| Turn to any router that answers sooner than the checks | Not built. One probe that slips between two pulses would move the checks to a far router for good |
| Ask a sibling's gateway whether its route meets the delay | Not built. The sibling can slow its gateway |
| **Ask the hop right past the exit, along with a check and on the same route** | Built. Three answers in a row that miss the delay move the checks to that hop |

Until that hop has met the delay, the other sites behind the anchor get no margin. So if it is flooded or mute, a queue in the sender's own uplink makes them late by its length, under `degraded`. That needs a site whose anchor is not the very next router.
The checks do not return to the anchor. They do not leave it while any member is unlisted, since that member could be a tenant of the hop.
