# 163.1: Listed sites are late for their last links on real routers (open)

A model found it on real Linux routers, at 2116d786, among [32 new venues](../routes-that-shorten.md#on-real-routers).

    evencast routers run --seed 16302,16320 --members 8 --facts listed --busy --json late.json

**How it shows.** On seed 16302, one honest member on a border router's own LAN is 11.7 ms late for all six other honest publishers, in both of two runs. The review objects to nothing. The publishers credit the hop before its gateway and its vouched last link, and give the cause `last_link`. They said `fair` in the second run.
On seed 16320, two members were up to 1.1 ms late with the same cause, in one of two runs. There the review had found a router 533 us slow.

## State
It is open, and not traced. No liar gained in either venue. The first may be [53.1](53.1-longer-link-into-a-border.md), where a route enters a border router by a longer link than the listed one.

`a_listed_member_on_a_border_routers_own_lan_is_on_time` rehearses seed 16302 in virtual time, and is expected to fail, with the same 11.7 ms. That gives a lead: the late member takes its own uplink to hold a queue of 23.3 ms, which is twice as much.
