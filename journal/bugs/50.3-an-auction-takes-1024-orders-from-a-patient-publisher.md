# 50.3: An auction takes only 1,024 orders from a patient publisher

A tester, a model, found it on real daemons. No order is lost, but orders miss their auction with no warning.

**The promise.** With [auctions](../../docs/trading.md#auctions), an order waits half a step longer on average. A publisher may send 50,000 orders a second.

**How it shows.** Set up [a venue on one machine](../../docs/trial.md), and run the first line before the nodes start.

```sh
printf '\n[tape]\nauction_ms = 1000\n' >> venue.toml
time seq 8000 | evencast publish --wait accepted > /dev/null
```

8,000 orders took 7.9 s. With `--rate 5000`, 25,000 orders took 25 s to be confirmed, and standard error stayed empty.

**The cause, by reading.** An order is `accepted` only when its auction's batch closes, and `PATIENT_WINDOW` in crates/client/src/publisher/ledger.rs allows 1,024 unanswered orders.

**The fix.** The window exists because one refusal has every later order sent again. So there is none until a connection's first refusal. It is then 1,024, and grows by one with each order that is accepted.
Growth alone was my first version, and a burst of 8,000 would still have taken four auctions. Writers, in both libraries, had the same window and have the same fix.

**Test.** `an_auction_gets_every_waiting_order_and_twice_as_many_each_time_after_a_refusal` in `crates/client/src/publisher/tests.rs`.
On three real nodes the 8,000 orders took 7.5 s before it, and 0.9 s after.
