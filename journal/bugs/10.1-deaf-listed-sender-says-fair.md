# 10.1: a listed sender that hears no answers goes on saying `fair`

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Open.** Its grade is Wrong.

## The promise
docs/distance.md says that a node refuses orders while 40% of its peers cannot be timed, and that a fall in distance counts at once. The fix for [5.5](5.5-false-fair.md) gave this to the survey alone.

## How it shows
In a listed venue of four, the publisher's firewall begins to drop ICMP. It keeps every credit, takes orders and says `fair`. A route then shortens, and that peer reads 55 ms early. It was still so 80 s after the last answer, which is as long as was watched. It showed in 3 runs of 3, and the control reads within 0.1 ms.

## The cause
`Listed::progress` in crates/distance/src/listed/standing.rs keeps a place `Done` for ever, however old its samples are. `review_readiness` there counts only places that wait or are unproven, and has no way back to `Surveying`.

## Tests
tests/open_bugs/fairness_finds/deaf-listed-sender-says-fair.py shows it.
