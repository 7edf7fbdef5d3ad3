# 61.3: Controls that float away make an honest member milliseconds late (open)

A second reader, a model, found it in the simulator. Its grade is Wrong. It needs addresses of the victim's subnet to be routed to a colluder.

[The attack `floats-the-controls`](../attacking-0.3.md) is known to cost its victim the last link. That was 0.19 ms, which is within the target for harm, so no known issue said so. On `routed` it costs more.

These are simulated runs of 40 listed members on `routed`, with seed 6102 and 5 orders a second.

| Attack | Seconds | Harm |
|---|---|---|
| `far-address:form=floats-the-controls` | 60 | 0.61 ms |
| The same | 300 | 1.85 ms |
| The same with `false-watch`, and 28 addresses of a /27 | 200 | 1.84 ms |
| Its flood alone, with no address moved | 200 | 0.03 ms |

By reading, the audit at the last router uses only controls, and not the gateway. They answer from the colluder's router, while the flood keeps the victim's silent. So the victim is found astray there, and loses its last link. The victim's `cause` was not looked up.
Controls that miss the listed last router could be left out of that audit.

`controls_that_float_away_cost_an_honest_member_no_long_last_link` now passes. It runs for 300 s, since later changes to the watchers left only 78 us in its first 120 s, and mended nothing.

## The fix

The listed last router was no use, since it is seldom the address that errors come from. Controls now convict at the last router only if one answers within 1 ms of the gateway's round trip, with or without its queue.

A colluder that is as far from most watchers as its victim is can still do this. In `controls_that_float_to_a_router_just_as_far_cost_a_member_no_last_link`, which is expected to fail, the victim loses its whole link of 4.0 ms.

## State
One attempt failed. Where the controls answered and the member's own flow was silent, watchers pressed on with that flow for 330 tries, so that a leak from its known router would acquit it.
The victim still lost 4.0 ms, and `floats-next-door` gained the same as before. I did not trace why it failed.
Silence cannot simply acquit, since a member that has moved next door and floods its new router draws that too.
