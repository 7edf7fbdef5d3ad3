# 187.8: `subscribe --prefix --output` appends confirmed orders again, some with no `repeat`

A model found it on real daemons of 8faa7a69.

The promises: no subscriber is shown an order twice without `repeat`, and `--output` "appends each order once".

A writer's order that the prefix leaves out has a copy at each of two nodes, and both lose their disks in turn. Between the two losses, the first node publishes 120 wanted orders, one each second. The command is then stopped with SIGTERM and started again. It appends all 120 confirmed orders a second time, and the oldest 20 have no `repeat`. That showed in 3 of 3 runs, and all 3 controls passed, which have no prefix. With one wanted order in place of 120, it came again with `repeat`, in 2 of 2 runs.

The command has two cursors. The subscriber's gets stubs, and so knows the first copy as superseded. When the second copy is lost, it tells `abandoned` of the first without moving. The cursor of `Place`, in src/commands/trade/subscribe/place.rs, admits only what was printed, so it has no record of that copy. It takes the same event for an ordinary abandonment, and steps the publisher's position back to before the lost disk. That position is saved, unless another wanted order of that publisher comes first. The next run reads everything again from there, and can mark only the orders of the last 100 seconds in which it was shown any.

By the code, `pass_json` does the same for `--after` and after a crash. So does `Guide::read` for a bookmark with prefixes, if both events follow its last cursor.

The fix needs no new field and no more memory. A node's `abandoned` always ends at the subscriber's position, and a cursor that is rebuilt from lines is never ahead of that. So one that ends below the cursor's position is of superseded orders, and moves nothing. The opposite mistake was there too: a filtered cursor took a second loss for such an event if it reached back past a superseded order, and did not step back.

The last two stories of crates/client/fixtures/copies.txt fail without the fix, and both libraries play them.
