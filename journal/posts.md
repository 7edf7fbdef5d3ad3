# Posts

## The problem
On `internet` the head start was 46 ms at p99, and an ideal sender that halves round trips did no better. No probe shows a one-way
delay. Reports, fitted link maps and keys from many members had all failed in numerical models, so the only design built was to
make the timed leg short.

## How a post is let in
| Option | Catch |
|---|---|
| A signed certificate, and a handshake from each post to each member | 60 posts times 4,000 members is 240,000 handshakes a fleet. With 600 colluders' fleets a node would hold 36,000 sessions. Revocation needs a list. |
| The owner names the post's key, and the post then shakes hands | Still two Diffie-Hellmans a pair, and a handshake that the peer can refuse. |
| **The owner gives the peer and the post a fresh one-way key** | Built. A receiver keeps three keys an owner at most, and does no public-key work. |

The post knocks, and the peer tells the owner whom it has heard. That one receipt proves both the key and the path. Keys are drawn for
each pair of runs, so no nonce is shared, and revocation is a new list.

## Who serves a peer
A peer that can choose its post can choose an asymmetric leg. Rules against each way of choosing (silence, delay, a refused key, a
flood) would never end. So there is one rule: only the host that seems nearest credits a leg in full, and a post that is dead, silent
or untried still counts as a candidate. Whatever moves a peer elsewhere makes it late.

The price is that a dead post's metro is late by the whole leg from the next one, which is tens of milliseconds for a remote city.
Crediting a stand-in as much as the dead post had was rejected on paper: two posts 20 ms from a peer can differ by any asymmetry.

**The search was slow three times.** Only five posts may time a peer at once, on their owner's budget.
- With no more than the owner's share, three of five fleets in a venue of 300 had not settled after 600 s. A fleet that searches now
  has half a newcomer's part.
- Posts were first tried in order of how well their distance from the owner matched the peer's. That leaves a ring round the owner,
  and at 4,000 nodes one fleet still had 2,722 peers on stand-ins after 900 s. Posts now time each other, by their common clock, and
  triangles place a peer after the first three tries.
- A post that ran out of time waited behind every post that had not tried. Frankfurt's, with a thousand peers, was the one to run out,
  and the smallest fleet left 2,079 peers on stand-ins. A post's place in the queue now only doubles with each try. That took the
  p99 head start at 4,000 simulated nodes from 15.6 ms to 2.0 ms.

**A figure is only a lower bound.** With a town's routers flooded, a trace stops in transit. Los Angeles then seemed 0.7 ms from Sydney,
won its peers, and made them 83 ms late. An owner did the same to Sao Paulo. A post now pings the peer, and has no figure if an anchor
that the panel does not know is far short of that. An owner checks its figure against its session. A peer can feign either, and is then
served by a stand-in.

## Loss
I expected clocks or estimates to set the head start once asymmetry was gone. Loss did. At 1,000 simulated nodes it was 0.96 ms at p50,
3.8 ms at p90 and 5.9 ms at p99, and the same with no stalls. A copy of four datagrams is lost at 0.4% of the peers, the next batch waits
behind it, and in a burst that passes 1%. A fleet now sends such a copy twice, or else relays it, and gives a peer without relays a spare
shard. The haul has a spare shard in six, since one loss there is a whole metro's.

## The last leg
On `routed` an ideal fleet still leaves several milliseconds, because neighbours' providers meet in another city. One site in Mumbai
read every order 8.7 ms early. Each rule below was tried on the model's true delays, with no noise. The figures are the early side plus
the late side in ms, for 4,000 nodes, as the mean of eight worlds.

| Posts | Half the round trip | Never over 1 ms and the last link | That, only if the answer passes more routers than the probe |
|---|---|---|---|
| 60, `routed` | 3.7 + 1.4 | 0.5 + 9.3 | 1.9 + 1.4 |
| 40 | 8.6 + 1.7 | 0.5 + 15.6 | 2.1 + 3.4 |
| 24 | 9.9 + 2.1 | 0.5 + 21.3 | 4.5 + 6.1 |
| 12 | 10.3 + 3.1 | 0.8 + 41.1 | 4.9 + 16.6 |
| 6 | 14.7 + 4.0 | 3.6 + 68.3 | 9.4 + 34.7 |
| 24, `internet` | 3.2 + 1.1 | 0.3 + 15.9 | 3.1 + 3.1 |
| 6, `internet` | 8.0 + 4.1 | 3.3 + 66.3 | 8.0 + 13.3 |

Crediting no jump at any hop where the two counts part was worse than either: its late side was 1.8 to 8.9 ms with 60 posts. Limiting
the rule to short legs, or to a few milliseconds withheld, kept little of its gain.

So the hop count is used only in a fleet that has a host within 5 ms of four peers in five. It costs 2 ms with 24 posts on `internet`,
where a longer ECMP branch trips it. It has not been tried on the real internet, where hop counts often differ on routes of equal
length. There it can only make a peer late. A seat whose way back is longer but has no more routers still gets through.

## What a small budget costs
A post has a fifth of what its owner lends, and hears no prompts from members. With 500 simulated nodes, a colluder that hid a shortening
of its link by 15 ms read that much early for 6 to 16 s on `internet`, and 12 ms early for 19 s on `routed`. At 4,000 nodes a quiet owner's post
probes an anchor about once a minute. Once the search is over, three posts now share that budget in place of five.

An owner with a hundredth of the flow still had 410 of 4,000 peers on stand-ins after 900 s, and its orders alone put the p99 at 39 ms. Pinging peers to order the search
would not have helped, since only an anchor may rule a post out. Owners now tell every peer that they have a fleet, and the fleets that are searching share 8 probes a
second at a router (7f46d06). In three venues of 100 `routed` nodes, all were fair after 124 to 159 s, against 294 to 383 s. Colluders that claim fleets can slow it to the old pace.

A fault test found an owner that called itself fair while one post, which had not met its anchor's quickest branch, credited a quarter of the venue nothing. I first blamed
peers next door to the owner, and that mend changed nothing. Posts now say which figures are rough, and the owner is `degraded` meanwhile.

## Clocks
The kernel adds 500 us to its error bound every second until the time daemon next sets it, so the raw figure would stand every post down.
The bound is read when it is set, and aged at 2 ppm. The node's systemd unit had `ProtectClock`, which forbids even reading it.
[Poor and moving clocks](post-clocks.md) came later, as did [placing by site](placing-posts.md), which replaced most of the search above.

## The haul's own way
Every order waits for the slowest post. On `routed`, one owner's provider took 240 ms to Johannesburg, and the added delay was 60 ms at p99. Dropping the slowest
few posts' peers would have met the target, since they are under 1%, and made them late in silence. The owner already knew the delays between its posts, so a sibling
now passes the haul on (c1104f5). That run's added delay fell to 19 ms, and in some worlds an order now arrives before a direct packet could.

## What a fleet credits a listed peer
I took a listed peer's survey to be sound, and capped only unlisted ones. Under `all`, [open holes](holes.md) then led by 15 to 50 ms through posts, as they did
without. A seat in a metro with no post led by 16 ms with no lie at all. A post cannot tell either from an honest neighbour whose provider meets its own in the
next city: each is a tail of the same length from every post.

On true delays, with the best seats taken and no lie, a cap only costs. These are the early plus the late side in ms, for 4,000 nodes and 60 posts, over eight
`routed` worlds and three of `internet`.

| Cap beyond the vouched link | `routed` | `internet` |
|---|---|---|
| 1 ms | 0.5 + 4.9 to 12.5 | 0.3 + 1.1 to 1.5 |
| 1.5 ms | | 0.3 + 0.6 to 1.0 |
| 2 ms | 0.4 + 4.0 to 11.6 | 0.2 + 0.2 to 0.5 |
| 8 ms | 0.3 + 0.3 to 5.7 | |
| None | 0.7 to 2.8 + 0.2 to 3.6 | 0.2 to 0.5 + 0.2 |

But a liar takes whatever the cap is. The head start is then the cap plus what the detour exceeds it by, so it is the same for every cap up to the detour, and only its
early side changes. I first chose 12 ms (5c66d3f), which spares the detours, and then **1.5 ms** (a53a24a). In simulated runs under `all`, the best seat's lead was 15.6 to 50 ms
with no cap and 0.5 to 0.7 ms with one of 1 ms. The price is the target of 3 ms on `routed`, where a twentieth of the peers are now some 10 ms late whether or not anyone lies.
The cap bounds a lead, and not a gain: a colluder that the cap makes late can lie its way back to the median. With a dozen posts on `internet` it also
makes the head start worse than with six, where no cap holds, though the early side is less.
An owner that trusts the members can raise `dense_credit_us`.

A cap at the 99th percentile of a fleet's legs would have given the best figure on both profiles, because few of the simulated colluders have a lie that pays.
Two in a hundred that had one would lift it, so I did not build it.

## At full size
One simulated run of each at a53a24a: 4,000 nodes under `all`, seed 1, measured for a second after 600 s, when nearly every node was still `degraded`. Each took half an hour on eight cores.

| | Through posts, p50 / p99 | Early side, p99 | Best seat | All orders, p99 | The busiest owner's link |
|---|---|---|---|---|---|
| `internet` | 3.2 / 3.5 ms | 2.2 ms | 2.1 ms | 86 ms | 2.1 Gbit/s |
| `routed`, with 30% of orders refused | 17.5 / 21.6 ms | 1.3 ms | 1.0 ms | 98 ms | 1.7 Gbit/s |

The owner's link was 0.9 Gbit/s under attacks on posts alone. Under `all` it served 50 to 70 peers itself, in place of under ten. I did not find out which.

Real daemons, 100 nodes and 75 posts on two or three machines, matched the simulator at the median. Their p99 was hundreds of milliseconds, much of it in the seconds after the attack began,
when hand-over also took a second or more. So I take those machines to have been overloaded, and did not have enough to show it.

[Borrowed posts](borrowed-posts.md) carry the other publishers' orders.
