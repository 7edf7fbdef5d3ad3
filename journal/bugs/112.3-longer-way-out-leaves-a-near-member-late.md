# 112.3: a longer way out leaves a near member late (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**How it shows.** A hop of a publisher's way out grew by 10 ms, with no queue and no liar. A near unlisted member then read 10 ms late, under `degraded`, for as long as it was watched. Release 0.4.0 stayed even.

**Cause, by reading.** The fix of 31.9, in fe979aa9, takes the growth for a tenant's queue. That fix stays, since the early read that it ends is worse.

**Script.** tests/open_bugs/fairness_finds/longer-way-out-leaves-a-near-member-late.py.

## State
It is open, and no fix has been tried.
