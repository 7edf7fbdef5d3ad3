# 50.3: An auction takes only 1,024 orders from a patient publisher

A tester, a model, found it on real daemons. No order is lost, but orders miss their auction with no warning.

**The promise.** With [auctions](../../docs/trading.md#auctions), an order waits half a step longer on average. A publisher may send 50,000 orders a second.

**How it shows.** Set up [a venue on one machine](../../docs/first-venue.md), and run the first line before the nodes start.

```sh
printf '\n[tape]\nauction_ms = 1000\n' >> venue.toml
time seq 8000 | evencast publish --wait accepted > /dev/null
```

8,000 orders took 7.9 s. With `--rate 5000`, 25,000 orders took 25 s to be confirmed, and standard error stayed empty.

**The cause, by reading.** An order is `accepted` only when its auction's batch closes, and `PATIENT_WINDOW` in crates/client/src/publisher/ledger.rs allows 1,024 unanswered orders.
