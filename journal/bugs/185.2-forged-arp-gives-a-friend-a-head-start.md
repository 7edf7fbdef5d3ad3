# 185.2: A neighbour's forged ARP gives a friend any head start (open)

The finder of [185.1](185.1-a-redirect-gives-a-friend-a-head-start.md), a model, expected it, and another model showed it on real daemons behind Linux routers.

**How it shows.** A member on the publisher's switch tells the gateway, by ARP, that it is the publisher. It passes the replies of a friend's anchor on 80 ms late, and the friend reads every order 40 ms early. It can likewise tell the publisher that it is the gateway, and so get the friend's early copy itself.

**Cause.** ARP has no proof, and an ordinary switch passes it on.

**What is fixed.** The false `fair`. A node says `unknown` for a minute after a second link address has spoken for its gateway. The tests in crates/node/src/uplinks show each sign.

**What is open.** The gain itself, and the false `fair` if the neighbour forges the gateway's link address too. [No host can prevent either](../a-neighbour-as-gateway.md#arp), and a switch that inspects ARP and ties addresses to ports prevents both. The test `forged_arp_moves_no_copy` is expected to fail.

**Measured**, one run each, with the gateway's entry forged. The friend read every order 40 ms early on both builds.

| The forging begins | 8faa7a69 said | Now |
|---|---|---|
| After the publisher has become `fair` | `fair`, for part of the last 15 s | Never `fair` in them |
| Before it starts | `fair`, likewise | Never `fair` in them |

A draft that forged the publisher's entry was no use as a measure: neither build said `fair` under it, and the friend read at most two orders early.
