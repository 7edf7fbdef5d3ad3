# 71.2: With false watchers, a routed and listed venue misses two targets (open)

A tester, a model, found it at 7e3ac058. Figures are simulated, and are the worst of two new seeds. It is open.

```sh
evencast sim attacks --attack hide-shortening+false-watch,far-address+false-watch --estimator anchor --vouch all \
  --pin-subnets --profile routed --nodes 60 --rate 20 --seed 71100 --seeds 2 --warm-up-least 200 --threads 2
```

Under the first attack, node 59 plays `shorter-for-a-few`. A busy sender takes 19 s to see a change, and one pair still gains 2,099 us afterwards. Under the second, the harm to an honest member is 436 us. Both targets are 250 us.

The cause is not traced. `false_watchers_hide_no_shorter_route_on_a_routed_network` in `tests/attacks/open_bugs.rs` is expected to fail, and shows a gain of 4.6 ms. We did not run these seeds on an earlier build, or without the false watchers.
