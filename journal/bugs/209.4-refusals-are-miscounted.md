# 209.4: Refusals are miscounted both ways

A tester, a model, found it in 0.5.0.

**How it showed.** A token over its own rate was refused 111 times, and `evencast_orders_refused_total` and `status` said 0. With one heavy and one light token, traders were refused about 234 times, and those said 2,832 to 5,377.

**Cause.** The core counted each time that it was asked. A lighter token's order waits for room, and is offered again each millisecond. The API's own refusals never reach the core.

**The fix.** The metric and `status` give the API's count of the refusals that it has sent. The core is told whether an order will wait, and counts neither it nor its cause then. The counters by cause still leave out what the API refuses by itself, such as an order that gives way to a lighter token's.

**Tests.** `an_order_that_waits_for_room_is_not_counted_as_refused` in crates/proto, and `the_metric_and_status_count_what_the_api_refuses`.
