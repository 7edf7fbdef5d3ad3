# 83.4: Power cuts lost a few orders from one disk

A model that read [an earlier account](../mending-the-log.md) found that it had no number.

**How it shows.** Before the tape confirmed orders, 4 of 13 runs with power cuts lost two or three orders from one disk. The test rig is the likely cause, but that is not proven.

**Cause.** It was never traced. Later runs lost nothing, and the log's files have since been [rewritten](../durable-file.md).

**Two tries to show it again.** Neither uses the shutdown of ext4, which was seen to lose synced writes with no Evencast running.

| Try | Result |
|---|---|
| `power_cuts_during_commits_and_starts_cost_no_accepted_order` in `crates/store/src/tests/power_cuts.rs` cuts the power 200 times, at a drawn write or sync. Each unsynced sector is kept, lost or torn. | It lost nothing, even when the start ignored [the mirror](../mirror-of-own-orders.md). It failed at once when commits did not sync. |
| The tester's campaign ran for 200 s on five real nodes, with a library that undoes unsynced bytes and names. We changed it not to wait for `fair`, since the machine was busy. | It cut 49 disks, and found all 25,547 audited orders on their publishers' disks. No subscriber lacked or doubled any of 140,132 confirmed orders. |

## State

It does not show on this build, and the first test guards it. The old runs cannot be traced, so the rig remains only the likely cause.
