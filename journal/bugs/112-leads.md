# Leads from testing the fixes to posts, borrowers, the verdict and uplinks

A tester, a model, ran real daemons on Linux routers at 876cbb38, and found 112.1 to 112.5. The machine was very busy for the first half of the runs.

## What held
Each was run once.

- The scripts of 101.1, 101.3, 101.4, 101.6 and 35.2 passed.
- A publisher said `fair` again after kills of itself, a post, a lender and three peers, after a cut route, and after its clock was mended.
- An owner's readers stayed together when its clock stepped, or its route changed, while it was down.
- Readers stayed together while a running node got a rule for its port, lost that uplink, and got a multipath route with a dead first hop. It was `fair` again about a minute after it had left the longer uplink.

## The tests that were changed
- fe979aa9 is stricter in its Rust test, which keeps its limit and must now pass. It deleted a script that CI did not run, so no test of that fix uses real routers. `gain_us` has only an upper limit, so a tenant that is made late passes, as in 112.3.
- The probe test of e8317977 is stricter, since it now allows only one gateway. Its race takes another gateway by design, and its other deleted checks were of a flag that is gone. The test in host.rs asks what it did.
- e8317977 covers less in one way. It deleted multipath-on-the-host.py, which CI ran. No test now sends a probe over a host's multipath route. Every copy in the new test is raced, so it does not check that a copy from the node's own port is steered. Bug 5.8 needs both. This is by reading.

## Leads
- By the code, an honest ninth hop that changes its address between traces hides a queue as in 112.4.
- By the code, a busy publisher's 32 batches last far less than the time between two polls, so more of its losses should go unseen.
- The fixes of 87.1 to 87.3, 15.9, 101.2, 103.1 and 103.3 were not run, and nor was any open venue.
