# 76.1: A hidden shorter route pays after every cold start

A model found it in the simulator at 971e8a31, while it traced another result. It is fixed.

Among 1,000 listed nodes under `host-only` without queues, all said `fair` at 50 s, and at 55 s a colluder read 15 ms early. That showed on each of the seeds 7521 to 7527.

There were three causes. A site was credited as listed before anybody had seen its route. `fair` stopped waiting for that after 50 s. And colluding watchers who told of a shortfall of zero made the first finding one of zero, which confirmed the site.

A site now [earns only what has been seen of its route](../first-sight.md). The tests are `no_route_that_is_hidden_from_the_start_is_credited_by_a_node_that_takes_orders` in tests/attacks, and `a_route_that_is_hidden_from_the_start_is_never_credited_as_listed` in crates/distance.
