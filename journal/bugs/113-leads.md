# 113: What held, and the leads

A tester, a model, tested the fixes of 100.1, 100.2, 105.1 and 98.2 on real daemons. Each result here is of one run on a busy machine.

## What held

- A replay gave all 2,101 orders over a link that dropped the ends of bursts.
- Wrapped logs of 0.4.0 lost no order in an upgrade, a return and a second upgrade, each after a kill.
- An archive missed no block in 14 rounds of pauses, kills and cuts of its source, and kills of itself.

## Leads

- With a fifth of all datagrams lost, the replay of 100.1's script had not ended after 60 s. It may only be slow.
- When all four clerks went back to 0.4.0 at once, the venue was not ready within 30 s, nor after a second upgrade. The changelog says to go back one node at a time. A short run of the same steps did not stall.
- An archive that starts while one source is paused still waits 3 s for it.
- The checker's `stop_us` counts from the next submission, even a refused one. An idle spell after that passes for a stop of the tape, and so does a stop that begins after the loss.
- The fixes of 91.2, 105.2 and 105.3 were only read, and no read error was tried for 98.2.
