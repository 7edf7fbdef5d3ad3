# A neighbour that stands in for the gateway

**The problem.** Every defence times routers, and assumed that a host's packets reach its gateway. A member on the same switch need not let them. It can have the publisher's kernel hand it the probes for a friend's anchor, and pass them on late ([185.1](bugs/185.1-a-redirect-gives-a-friend-a-head-start.md)). It can also have the friend's copy, which leaves first, delivered to itself. It has two tools: ICMP redirects and ARP.

## Redirects

| Option | Outcome |
|---|---|
| Turn `accept_redirects` off in the package | Kept, but it is no fix: it leaves every other install open |
| Hear the redirect, and steer that target from then on | Not built. The kernel sends no notice of a redirect, and whatever left before the node heard it would pay |
| Steer while the interface's settings accept redirects | Not built. It needs two settings, forwarding and the redirects that were taken earlier, to save a cost that we could not measure |
| **Always name the gateway of the routing table's entry** | Built. It removed the lookup that followed redirects, so one function now reads every kind of route |

A raw packet can name its next hop, as probes and copies already did on multipath routes. Three details mattered.

- `RTM_F_FIB_MATCH` gives the table's entry, which no redirect changes.
- The gateway's own address can be redirected, if it is `onlink`, or if a policy table has only a default route. We first stopped that with `MSG_DONTROUTE`, which was wrong: with no route on the link, the kernel forgets the named hop and asks for the packet's target by ARP. The node's benchmark has such a gateway, and lost 4,526 copies in every run. A steered packet now names a secret reserved address that has the same route. A tester then showed that even a gateway on the link [can be redirected](bugs/192.2-a-redirect-of-the-gateways-own-address-pays.md), and that its address [need not lead to it](bugs/192.1-steered-probes-leave-by-the-wrong-hop.md). So the secret address now comes first, and every name's route is checked.
- A forged "fragmentation needed" for the gateway's address would have made the kernel refuse every steered copy, and the fallback is the UDP socket, which follows redirects. So raw sockets now ignore the path's MTU too. That case is by reading.

**The cost.** Steered copies now go eight to a system call, where they went one by one. A small C program sent 300 bytes over a veth, on a busy machine, three times each in turn: 3,841, 4,548 and 4,071 ns a datagram by UDP, and 4,169, 4,454 and 3,962 ns steered. Venues of over 64 already send on the link, and lose nothing. Steered copies have no UDP checksum, and are not matched against IPsec policies, like those on the link. Sending threads that do not use the link now share one raw socket, whose contention we did not measure.

Untimed datagrams, and copies that the kernel has refused once, still go by the UDP socket. A redirect can make those late or lose them. The node finds such a redirect in its pass over the roster, at 128 members a second, and says `unknown`.

## ARP

**No host can prevent it.** We first meant to keep the gateway's link address once it was known, and to send everything by a packet socket. But the neighbour can as easily forge ARP to the *gateway*, in the publisher's name, and then delays the replies in place of the probes. The publisher is sent nothing. With that one change, a friend read 149 orders of 149 up to 40 ms early on real Linux routers. And a neighbour that also forges the gateway's link address as its frames' source gives the publisher the very bytes that the gateway would. Only the switch knows the port. So keeping the address would have cost netfilter and address translation, and closed one door of two ([185.2](bugs/185.2-forged-arp-gives-a-friend-a-head-start.md)).

**What can be seen** is that two link addresses speak for one gateway.

| Sign | How it is seen |
|---|---|
| ARP gives the gateway another address, or the kernel's entry changes | A packet socket hears such claims |
| The entry was forged before the start | The node asks every 5 s, and the true gateway answers |
| Far routers' replies come from another address than the gateway's | A raw ICMP socket filters on the frame's source |

Each sign has a socket of its own, whose filter passes nothing else, so a flood cannot push the evidence out. None of them sees the node's UDP traffic.

The third sign would condemn every virtual router, since VRRP and some clouds answer ARP with one address and forward from another. So it counts only once the gateway has sent a reply from the address that it claims. A forger could keep that from ever happening. The node's ARP request mends the gateway's entry for a moment, so it sends an echo just behind it.

| Not chosen | Why |
|---|---|
| `unknown` whenever the link has another host | Most rented hosts have neighbours, on switches that do inspect ARP |
| Drop the replies that another address hands over | A link with two honest routers would lose all its credits |

**Costs.** A node sends its gateway one ARP request every 5 s. A failover that changes the gateway's link address costs a minute of `unknown`. A link with two honest routers can say `unknown` until its operator names them. A node says `fair` no sooner than half a second after its gateway has been resolved.
