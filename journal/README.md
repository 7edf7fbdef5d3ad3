# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here are those of the time.
The latest of each is in [docs/figures.md](../docs/figures.md).

Some commits serve as yardsticks. **1ba8039** is [the baseline](baseline.md), the first that ran from a cold start to a report. **fd5f396** is release 0.1.0, **44c44f3** is 0.2.0, **8dbe794** is 0.3.0 and **971e8a31** is 0.4.0. **475c4788** is a later build of wire 4, which also calls itself 0.4.0.
The commits between 44c44f3 and **6bcc127** were joined into that one, so some ids that these files name are gone.

[bugs/](bugs) has one file for each numbered bug: who found it, its cause, its fix and its test.

| Subject | Read in this order |
|---|---|
| Distance to a listed site | [listed-sites](listed-sites.md), [suggesting-facts](suggesting-facts.md), [cost-of-facts](cost-of-facts.md), [admitting-thousands](admitting-thousands.md), [moved-addresses](moved-addresses.md), [auditors](auditors.md), [ballots](ballots.md), [watchers](watchers.md), [landing-the-watchers](landing-the-watchers.md), [own-routes](own-routes.md), [own-uplink](own-uplink.md), [first-sight](first-sight.md), [inlets](inlets.md), [large-start](large-start.md), [probe-pools](probe-pools.md), [routes-adrift](routes-adrift.md), [own-side](own-side.md), [pulses](pulses.md), [source-ports](source-ports.md), [slow-hops](slow-hops.md), [attacking-listed-sites](attacking-listed-sites.md), [attacking-0.3](attacking-0.3.md), [attacking-ballots](attacking-ballots.md), [cuts](cuts.md), [kept-hops](kept-hops.md), [unfair-shapes](unfair-shapes.md), [odd-replies](odd-replies.md), [unequal-cables](unequal-cables.md), [scarce-errors](scarce-errors.md), [last-microseconds](last-microseconds.md), [routes-taken-back](routes-taken-back.md), [checking-moved-sites](checking-moved-sites.md), [routes-that-shorten](routes-that-shorten.md), [each-form-alone](each-form-alone.md), [silent-routes](silent-routes.md), [evidence-for-fair](evidence-for-fair.md) |
| Distance by survey | [finding-distance](finding-distance.md), [unprovable-distance](unprovable-distance.md), [gates](gates.md), [anchors](anchors.md), [floods](floods.md), [panels](panels.md), [unlisted](unlisted.md), [probe-budget](probe-budget.md), [freshness](freshness.md), [holes](holes.md), [real-routers](real-routers.md), [survey-cost](survey-cost.md), [open-venues](open-venues.md), [slow-routers](slow-routers.md), [host-only](host-only.md), [silence](silence.md), [shown-ways](shown-ways.md), [one-tracker](one-tracker.md) |
| Sending | [calendar](calendar.md), [learning-the-link](learning-the-link.md), [one-allowance-of-the-link](one-allowance-of-the-link.md), [sender](sender.md), [relays](relays.md), [late-side](late-side.md), [bursts](bursts.md), [crowded-wire](crowded-wire.md), [chains-in-a-burst](chains-in-a-burst.md), [sending-cheaply](sending-cheaply.md), [the-busiest-sender](the-busiest-sender.md), [last-orders](last-orders.md), [slow-senders](slow-senders.md), [posts](posts.md), [borrowed-posts](borrowed-posts.md), [ways-out](ways-out.md), [keepers](keepers.md), [placing-posts](placing-posts.md), [twins](twins.md), [signed-legs](signed-legs.md), [posts-with-neighbours](posts-with-neighbours.md), [post-clocks](post-clocks.md), [posts-under-attack](posts-under-attack.md), [posts-under-load](posts-under-load.md), [one-verdict](one-verdict.md), [stragglers](stragglers.md), [asking-the-readers](asking-the-readers.md), [posts-on-real-daemons](posts-on-real-daemons.md) |
| Overload | [overload](overload.md), [overload-on-one-core](overload-on-one-core.md), [capacity](capacity.md), [starved-tape](starved-tape.md), [bounds](bounds.md), [the-old-workload](the-old-workload.md), [intake](intake.md), [shares-of-a-backlog](shares-of-a-backlog.md), [late-orders](late-orders.md), [cut-off](cut-off.md) |
| Delivery | [repair](repair.md), [log](log.md), [lost-disks](lost-disks.md), [keys](keys.md), [standing-orders](standing-orders.md), [keeping-word](keeping-word.md), [closings](closings.md), [announcing-holders](announcing-holders.md), [evidence](evidence.md), [checking](checking.md), [promises-check-0.3](promises-check-0.3.md), [keeping-own-orders](keeping-own-orders.md), [mending-the-log](mending-the-log.md), [mirror-of-own-orders](mirror-of-own-orders.md), [mending-from-the-tape](mending-from-the-tape.md), [one-backfill](one-backfill.md), [ageing-by-history](ageing-by-history.md), [reviews-and-appeals](reviews-and-appeals.md) |
| The tape | [tape-rules](tape-rules.md), [tape-clerk-runtime](tape-clerk-runtime.md), [tape-clerk-disk](tape-clerk-disk.md), [tape-clerk-recovery](tape-clerk-recovery.md), [tape-clerks-that-leave](tape-clerks-that-leave.md), [tape-at-members](tape-at-members.md), [patches](patches.md), [one-hold](one-hold.md), [auctions](auctions.md), [one-answer](one-answer.md), [history-by-the-tape](history-by-the-tape.md), [tape-under-faults](tape-under-faults.md), [tape-record](tape-record.md), [final-check-with-the-tape](final-check-with-the-tape.md), [tape-targets](tape-targets.md), [one-tip](one-tip.md), [quorums-that-share-a-third](quorums-that-share-a-third.md), [seats-that-are-gone](seats-that-are-gone.md), [the-whole-tape-under-faults](the-whole-tape-under-faults.md), [durable-file](durable-file.md), [holding-the-tape](holding-the-tape.md), [one-time](one-time.md), [a-notices-delay](a-notices-delay.md), [short-rows](short-rows.md), [clerks-own-thread](clerks-own-thread.md), [clerks-at-their-floor](clerks-at-their-floor.md), [slow-clerks](slow-clerks.md), [badly-served-batches](badly-served-batches.md), [what-a-clerk-pays](what-a-clerk-pays.md), [stuffed-reports](stuffed-reports.md), [catching-up](catching-up.md), [checking-the-clerks-fixes](checking-the-clerks-fixes.md), [checking-false-members-again](checking-false-members-again.md), [checking-the-fixes-for-false-members](checking-the-fixes-for-false-members.md), [a-members-tape](a-members-tape.md), [serving-blocks](serving-blocks.md), [the-tapes-floor](the-tapes-floor.md), [one-budget-for-the-disk](one-budget-for-the-disk.md), [false-entries](false-entries.md) |
| Peers | [absent-members](absent-members.md), [handshake](handshake.md), [admission](admission.md), [checking-the-cores-guards](checking-the-cores-guards.md), [charging-for-spares-receipts-and-history](charging-for-spares-receipts-and-history.md), [venue-file](venue-file.md), [signed-rosters](signed-rosters.md), [signed-founding](signed-founding.md), [replaced-signers](replaced-signers.md), [vouching-for-a-roster](vouching-for-a-roster.md), [taking-a-right-away](taking-a-right-away.md), [checking-revocations-and-cursors](checking-revocations-and-cursors.md), [rekey-by-request](rekey-by-request.md), [letters](letters.md), [signed-history](signed-history.md), [founding-permit](founding-permit.md) |
| Releases | [rolling-upgrades](rolling-upgrades.md), [release-0.3.0](release-0.3.0.md), [figure-set](figure-set.md), [figures-of-0.4.0](figures-of-0.4.0.md), [figures-of-0.5.0](figures-of-0.5.0.md), [strict-tests](strict-tests.md), [unsure-tests](unsure-tests.md), [steady-ci](steady-ci.md), [ci-in-two-halves](ci-in-two-halves.md), [tests-second-reading](tests-second-reading.md), [tests-third-reading](tests-third-reading.md), [tests-after-the-switch](tests-after-the-switch.md), [tests-after-the-guards](tests-after-the-guards.md), [restored-tests](restored-tests.md), [ported-cases](ported-cases.md), [held-back](held-back.md), [cost-of-the-fixes](cost-of-the-fixes.md), [checks-of-early-reads](checks-of-early-reads.md), [cost-of-one-time-and-one-tape](cost-of-one-time-and-one-tape.md), [final-check](final-check.md), [final-check-of-0.5.0](final-check-of-0.5.0.md), [cases-after-the-fixes](cases-after-the-fixes.md), [cases-at-0.5.0](cases-at-0.5.0.md), [checking-leases-and-verdicts](checking-leases-and-verdicts.md), [checking-places-firms-and-time](checking-places-firms-and-time.md), [checking-history-and-permits](checking-history-and-permits.md), [checking-retries-and-resuming](checking-retries-and-resuming.md), [checking-the-last-fixes](checking-the-last-fixes.md), [checking-replays-permits-and-archives](checking-replays-permits-and-archives.md), [first-run-with-the-tape](first-run-with-the-tape.md) |
| Speed | [hand-over](hand-over.md), [every-interface](every-interface.md), [spinning-subscriber](spinning-subscriber.md), [speed-of-python](speed-of-python.md), [readers-off-the-server](readers-off-the-server.md), [the-logs-lock](the-logs-lock.md), [signature-check](signature-check.md), [cheaper-checks-and-builds](cheaper-checks-and-builds.md), [build-profiles](build-profiles.md), [speed](speed.md), [filled-core-thread](filled-core-thread.md), [gossipsub](gossipsub.md), [speed-targets](speed-targets.md), [rigs-for-speed-and-scale](rigs-for-speed-and-scale.md), [before-the-speed-work](before-the-speed-work.md), [after-the-first-speed-work](after-the-first-speed-work.md), [what-a-wake-up-costs](what-a-wake-up-costs.md), [short-path](short-path.md), [helpers-in-place-of-lanes](helpers-in-place-of-lanes.md), [what-a-batch-costs](what-a-batch-costs.md), [fewer-batches](fewer-batches.md), [fewer-datagrams](fewer-datagrams.md), [the-seat](the-seat.md), [speed-against-0.5.0](speed-against-0.5.0.md) |
| The daemon | [daemon](daemon.md), [the-host-is-not-as-assumed](the-host-is-not-as-assumed.md), [a-neighbour-as-gateway](a-neighbour-as-gateway.md), [testing-the-first-fixes](testing-the-first-fixes.md), [ordinary-hosts](ordinary-hosts.md), [reports-from-elsewhere](reports-from-elsewhere.md), [seeing-fairness](seeing-fairness.md), [verdicts](verdicts.md), [one-claim](one-claim.md), [the-demo](the-demo.md), [placing-a-fault](placing-a-fault.md) |
| Clients | [a-library-for-browsers](a-library-for-browsers.md), [one-set-of-scenarios](one-set-of-scenarios.md), [testing-the-clients-fixes](testing-the-clients-fixes.md), [retries-and-refusals](retries-and-refusals.md), [a-retry-names-its-node](a-retry-names-its-node.md), [saved-cursors](saved-cursors.md), [positions](positions.md), [doubting-the-unlinked](doubting-the-unlinked.md), [brief-cursors](brief-cursors.md), [understudy](understudy.md), [twelve-records](twelve-records.md), [records-with-cut-clients](records-with-cut-clients.md), [records-through-removals](records-through-removals.md), [steady-clocks](steady-clocks.md), [resuming-the-command](resuming-the-command.md), [exact-ways-to-resume](exact-ways-to-resume.md), [clients-second-reading](clients-second-reading.md), [the-race](the-race.md), [order-book](order-book.md), [starting-an-engine-late](starting-an-engine-late.md), [terms-of-an-order](terms-of-an-order.md), [stale-orders](stale-orders.md), [writers](writers.md), [one-outcome](one-outcome.md), [copies-of-an-order](copies-of-an-order.md), [notice-of-a-firm](notice-of-a-firm.md), [no-guessed-firms](no-guessed-firms.md), [shares-of-a-node](shares-of-a-node.md), [withholding-a-copy](withholding-a-copy.md), [bookmarks](bookmarks.md), [bounded-cursors](bounded-cursors.md), [orders-across-nodes](orders-across-nodes.md), [choosing-an-endpoint](choosing-an-endpoint.md), [signals-in-python](signals-in-python.md) |
| Operations | [tokens-and-tls](tokens-and-tls.md), [dashboard](dashboard.md), [archive](archive.md), [testing-the-operators-tools](testing-the-operators-tools.md), [testing-hosts-as-operators-have-them](testing-hosts-as-operators-have-them.md), [testing-the-operators-fixes](testing-the-operators-fixes.md) |
| The test network | [network-model](network-model.md), [built-in-map](built-in-map.md), [routed-profile](routed-profile.md), [colluders](colluders.md), [measures](measures.md), [checking-writers](checking-writers.md), [measuring-recovery](measuring-recovery.md), [scenarios](scenarios.md), [simulator](simulator.md), [simulator-cost](simulator-cost.md), [lab](lab.md), [machines](machines.md), [machines-with-the-tape](machines-with-the-tape.md), [a-cheaper-lab](a-cheaper-lab.md), [crowded-starts](crowded-starts.md), [thousands-of-daemons](thousands-of-daemons.md), [a-thousand-after-the-stalls](a-thousand-after-the-stalls.md), [leads-across-a-cut](leads-across-a-cut.md) |
| The documents | [the-manual](the-manual.md), [undoing-what-was-eased](undoing-what-was-eased.md), [structure](structure.md), [splitting-proto](splitting-proto.md) |
