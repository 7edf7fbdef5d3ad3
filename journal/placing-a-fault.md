# Finding where packets stop

## The problem
`doctor` had one number for each check: peers that answer, and replies to probes. With none, it advised opening the port, which was often open. A filter at
the host's own provider let the gateway answer, so the check passed, and `peers --late` then blamed every peer's routers.

## Options
| Option | Verdict |
|---|---|
| Read the host's nftables rules | Not built. It says nothing of the provider, and a rule set cannot be judged without running packets through it |
| Ask peers what they see | Not built. It fails exactly when no peer can be reached |
| **Watch both sides of the firewall, and trace each kind of packet** | A packet socket sees a packet before netfilter, and a raw socket after. A refused send is the host's own output chain. A kind of packet that reaches fewer routers than another is filtered past the last that it reaches |

## What failed
Both faults showed only when the tests ran many times over, each once in ten runs.

- **A router's rate limit looked like a filter.** Linux sends one error a second, and the running node takes most. A flow that lost that race at the last router was called
  filtered. Now a flow that falls short is retried alone, fifteen times a second, and must fall short by two routers.
- **A reply to one of the node's own probes looked like NAT.** Replies were matched on 16 bits, since translation changes the rest of a tag. Now it takes four such near misses.

After that, 46 runs of the eight tests passed.

I expected a host that masquerades its own ports to break its node. It does not, because peers answer to the roster's address and the kernel undoes the translation in errors.

## Not shown on real routers
Three findings have no test with real packets. A translator that rewrites ports without keeping state has only a unit test, since a user namespace may not mangle headers. The other two are a
queue in the uplink, and a firewall that drops only what comes in from peers' source ports.
