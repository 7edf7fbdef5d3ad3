# The short path from the socket to the subscriber

**The problem.** A colluder reads off the wire, so every microsecond between the wire and a trader is its lead. [The profile](what-a-wake-up-costs.md) shows that a turn costs what it touches, and that each turn touched everything: the log and its lock, the estimator, fairness, 17 timers and a dozen errands.

## The design

A timed batch that follows its chain's head is opened, checked and written to subscribers. Only the head and the publisher's allowance move before that write. The log, the embargo, the tail, the estimator and fairness hear of the batch afterwards, in the same turn.

- **A `Landing` borrows the core** while heads are ahead of the log, and books the batches when it is dropped. So the compiler ensures that nothing else meets a chain in between.
- **A subscriber's connection stays locked** from the write until the log has the records. So the API's own thread never sees a subscriber that is ahead of the log. The records pass through the same `Subscription::feed` as those from the log, so withholding and the checks of history are the same code.
- **A turn is short** unless something other than the flow has come, another thread has rung, or 25 ms have passed. It then polls seven timers and sends frames, and does nothing else. A debug assertion, which the simulator and the protocol's tests run, fails if the flow moves any other timer.
