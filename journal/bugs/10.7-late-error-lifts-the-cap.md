# 10.7: a member hides a shorter route by answering traces late

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Open.** Its grade is Wrong.

## The promise
Nothing that a peer says or does moves its copy earlier (docs/threat-model.md). That page allows a hidden shorter route only until each sender next times the anchor.

## How it shows
The venue lists no sites, and a member's last router makes no ICMP. Its route shortens from 60 ms to 5. Its host answers each probe that reaches it with `time exceeded`, from its own address and 110 ms late. It floods nothing, and needs no routed address. It reads 55 ms early while the publisher says `fair`, and still did after 120 s. It showed in 3 runs of 3. The control, without those answers, reads within 1 ms.

## The cause
The fix for [5.2](5.2-unseen-shortening.md) traces such a member by its own address. `stops_at` and `end_members_trace` in crates/survey/src/track/trace.rs take any hop that is about as far as the beacon as proof that the way passes it, and clear `parted_at`. That holds even if the hop's address is the member's own, and if the hops before it have left the way to the beacon. The entry for 5.2 says that a host can lift its cap, but lifting it is worth the whole 55 ms. Comparing the hops before the beacon's depth with the way to the beacon would need nothing that a host can see.

## Tests
tests/open_bugs/fairness_finds/late-error-lifts-the-cap.py shows it.
