# 183.9: `subscribe --prefix` failed as `diverged` at every start

A model found it by testing the clients of 0.5.0 on real daemons. The command had printed two unconfirmed orders and left out one between them, and their publisher then lost its disk. Each later start exited with 1, and never printed `abandoned`.

The command rebuilds its cursor from the lines that it printed, and took each hole in them for orders that its reader had handled and not kept. It could not undo those.

With `--prefix`, a hole is now the filter's. Without it, a hole still counts as unrecorded, since a reader may keep only its last lines.

The test in src/commands/trade/subscribe/lines.rs plays both cases.
