# 209.2: A trader shortens its hold by filling its batch

A model found it while it compared the documents' promises between releases. It was new in 0.5.0.

**How it showed.** A trader kept a batch open with dummies, sent its order, and sent 36 KiB of fillers behind it. Its orders were held 0.4 to 0.8 ms less than lone ones, on real daemons. At a busy publisher the gain could be 4 ms.

**Cause.** [Half of a batch's window counts towards its hold](../fewer-batches.md), and it still did when the batch closed early because it was full.

**The fix.** A full batch is signed at once, and gets the instant that it would have had at its planned close. That includes any wait for the publisher's ration. Auctions already did this.

The obvious fix was to count nothing as served in a full batch. That still pays: the trader fills the batch only in the first half of its window, and gains an eighth of the window on average. It also leaves the gain at the venue's edge, where nothing is served and a forced close skips the wait.

On real daemons the trader's mean gain fell from 0.44 ms to 0.05 ms, in one run each.

**What it costs.** A flow that fills 32 KiB in less than the 3 to 8.5 ms between batches is now held as long as any other, which is up to that much longer than before. Other batches are unchanged.

**The test** is `a_trader_that_fills_its_batch_lands_no_sooner_for_it`.
