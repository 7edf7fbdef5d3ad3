# 183.10: `subscribe --prefix` was told a false `gap`

A model found it by testing the clients of 0.5.0 on real daemons. A publisher sent only unwanted orders for longer than the logs last. The command was stopped and started, and wrote a `gap` over orders that it had passed.

Its saved cursor followed only the printed orders, so it stayed at the last wanted one.

With `--prefix`, each `final` line now moves the position up, for `--output` and `--after` alike. The node says `final` only of orders that the subscriber has passed, and every wanted one among those is printed before it.

The test in src/commands/trade/subscribe/lines.rs shows it.
