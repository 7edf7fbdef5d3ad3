# 112.3: a longer route out of a publisher's site leaves a near member late (open)

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** Honest members read together, and a change of route costs only time.

**How it shows.** An honest, unlisted member hangs on the router above the publisher's. The fifth link of the publisher's way out becomes 10 ms longer each way. The member then read about 10 ms late, and the publisher said `degraded`, in four runs of four. The longest was watched for two minutes. With no change, and in two runs of release 971e8a31 with it, they read within 1 ms under `fair`.

In three runs the link then became as short as before. The publisher still said `degraded` at 21 of 24 looks over up to 100 s, and the member was up to 5 ms late. A program carries that link's packets, so its jitter probably counts as a queue once the checks have moved there.

**Cause.** The fix of [31.9](31.9-border-tenant-is-not-found.md) takes a growth of 2 ms in any of the first nine hops for a tenant's queue. Its journal names that cost, but the manual did not. By reading, `review_border` never ends a border that rests on growth.

**Script.** tests/open_bugs/fairness_finds/longer-way-out-leaves-a-near-member-late.py.

## The lateness that outlasted the link
Triage had blamed `review_border` alone, and mending that changed nothing in the model: the margin stayed at 9 ms for two minutes after a queue of 20 ms had ended.
A log showed why. Once the grown link was checked, the next trace found the hop after it grown by the same 20 ms, and moved the check there. That hop's calm round trip was worked out less the first link's growth, so 20 ms of it stayed unproven for good.

1. A trace now allows for the growth that is already checked.
2. Every member within 1 ms counts as being on this side of such a link. The false second move had done that by accident, and without it a queue that came back got no margin.
3. The check moves back once the link has been quick for 30 s. That wait doubles each time, since a queue that returns pays until two traces have met it.

`a_link_that_has_grown_is_checked_only_until_it_has_long_been_quick_again` holds all three. The script was not run again.

## State
Open for the time that the link is long, since that draws the same replies as a tenant's queue.

`a_longer_route_out_leaves_no_near_member_late` in crates/survey/tests is expected to fail. The model has a delay in both directions in place of the longer link, and the member is 20 ms late there.
