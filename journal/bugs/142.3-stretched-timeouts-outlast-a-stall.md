# 142.3: After a long stall, a clerk's restart stops the tape for 17 s (open, no test in CI)

A model found it on real daemons, while tracing [a script's failed set-up](../cases-after-the-fixes.md#the-flaky-disk). Release 475c4788 has it too.

**How it shows.** One of three clerks has a disk that fails every other sync for 75 s, so the tape mostly stands still. Once the disk is mended, the tape takes up to 17 s to go on. If that clerk is then restarted, which takes 0.1 s, the tape often stops for another 17 s.

**Cause, by reading and by the figures.** `Tempo` stretches the engine's timeouts up to 16 times while a quorum votes and makes no block, and halves that only once a minute. The stops after a restart lasted 16.5 to 16.9 s, and once 8.2 s. A certification's timeout is 1.05 s, which makes 16.8 s at the full stretch.

**Options, none of them built.** The stretch could end as soon as views become final well within the plain timeout. Frequent blocks alone do not show that, since views overlap. A clerk that has just started could also tell the others to give up their present view.

## State
It is open. No order is lost or doubled by it.
