# Attacking listed sites

Figures are simulated unless they say real, and are from seed 1. The command was
`evencast sim attacks --estimator anchor --vouch all --pin-subnets --each-form`, with 40 to 100 nodes.

## The problem

The estimator for listed sites was new, and the catalogue had been written against the survey. Of its 86 forms nearly all
forge hops or votes, which a listed venue never reads. They would all have held, and proved nothing. The catalogue needed
forms against what the new design does trust: the roster's facts, the anchor's echo, and the sender's own uplink.

Three faults of the harness had to be mended first.

## Forms have names

A form was chosen by its number, modulo its attack's count of forms. Each new form therefore changed what older tests
played. `routed-block+rush-panel:form=54` had once meant a town played at home and a two-faced panel. It had been
renumbered twice by hand, and by 0.2.0 it played neither. The first meanings were recovered from the commits that added each
test, and are now written by name. Two of them needed power over routers when they were found, and are replayed from one
routed /24, with floods that let nothing through.

`host-only` is made from a list of forms that need routing. A list can be wrong, so its test does not read it: it seats
each form, and looks at the network that is left for a routed address or a router that forwards broadcasts.

## One queue replaced another

Every queue at a sender sat behind the busiest publisher, and the model keeps one queue for each link. Under `all` the
pulsing form therefore removed the standing one as measuring began. Summing the queues was rejected, since a standing queue
would then mask the pulses. Each such colluder now takes the next busiest publisher.

## The time until a change is seen

A queue or a shorter route pays until the sender has seen it, and that time is meant to be a figure of its own. Nodes'
own accounts may not be used.

| Option | Why not |
|---|---|
| Leave out a fixed time after each change | It turns a target for speed into a limit on gain, and gives no time |
| Leave out every early read after a change | An estimator that never sees anything would score no gain |
| Start the clock again at each change | A queue that creeps each second would be excused for ever |

The rule that was kept works on spells, which are unbroken rows of one publisher's batches that one colluder reads over
500 us early. A spell is set apart if a change came just before it and a fair batch ends it. If only the end of the run or
another change ends it, just its first second is set apart, or its first 90 s at an idle sender. A relapse is plain gain.

Four mistakes were made on the way.

- Copies near a changing queue were marked as queued for colluders too. A colluder's late reads were then dropped and its
  early ones kept, and `quick-pulses-out` showed 1.9 ms of gain where it has 0.4.
- A colluder that is late with no lie reads when repair reaches it. That differs by milliseconds between any two runs, and
  showed as gains of 7 to 58 ms for colluders that were 11 ms behind the median. "Once seen" counts only such a
  colluder's reads that are ahead of the median. The plain gain is unchanged.
- Whether a copy had queued was decided when its batch was closed, up to 0.7 s later. Under pulses that showed as 1.3 ms of
  harm to members who share no link with the queue.
- A copy that the network lost was taken for a fair one, so the rest of its spell counted as a relapse of 4.6 ms. That was
  first blamed on the estimator.

Members who share a queued link are reported apart from harm. Their lateness has two parts, and both are given, because the
second is the sender's own doing: copies that met the queue, and copies that the sender held back in case the queue
pointed outward.

## What paid, round by round

Forged hops, late answers, false votes and routed prefixes gained nothing from the first build on. What paid was whatever
makes a true fact untrue afterwards. Each row is a round of attack after a mend.

| Against | What paid | How much | The assumption that it broke |
|---|---|---|---|
| The first estimator | `silence-victims-way` | 16 ms of harm | The deepest hop that answers is the last one, so it can cap the credit |
| | `slow-anchor` | 50 ms | The nearest anchor is enough |
| | `floats-later` | 143 ms | A member is where its subnet is |
| | `flicker-out` | About 4 ms on one publisher's orders | A real queue meets two checks in a row |
| Admission that passes over slow anchors | `slow-border`, on `routed` | 50 ms | A site with no anchor can be timed at the hop before its gateway, which was that same slow router |
| Audits of a member's last two hops | `floats-later` again | 143 ms | A liar cannot forge those hops. It can for every sender that it is fewer hops from, and in the hub that is nearly all |
| | `floats-behind-load` | 50 ms | Two routers that are equally far are the same one |
| | `floats-from-silence`, `floats-unseen` | 50 ms | Silence shows nothing |
| | `anchor-left-unseen` | 50 ms | An anchor that the way has left still reports errors |
| | `floating-address`, many in one subnet | 83 ms, and 18 ms of harm | Other addresses of the subnet are still in it |
| Audits that press on through floods | `floats-from-a-narrow-subnet` | 50 ms | The liar does not choose its subnet's size |
| | `floats-a-hop-nearer` | The whole lie | A member that answers on time need be compared only at its last hop |

The first version of `floats-a-hop-nearer` was caught, and only by luck: honest senders below the same metro router saw it
from the side. It paid once it had a metro router to itself. A form that holds may simply be weak, so the new forms are also
played against `last-hop`, where they must win.

Played alone, every one of these moves is now seen, but not soon. With 40 nodes a lost anchor took 5 s and a float 50 to 90 s.
Behind floods they took 1 to 6 minutes, and a sender says `fair` for most of that time. Beside false reports, one sender had not
seen `floats-a-hop-nearer` after 543 s. With 500 nodes, floats were still winning their whole lie when a run of 400 s ended. The audit has gained a rule in
each round, which is the pattern that the survey showed before it was given up. The sounder mend may be a fact and not a
probe: a provider that undertakes not to route addresses out of a listed subnet.

`jam-router` stopped paying when higher anchors became caps, because both of its forms jam the link just above the metro
router. That was the attack's weakness and not a defence, so `queue-above-site` was added. It wins its whole lie.

One hole was found last, and [has since been closed](own-uplink.md#the-whole-way-out). A tenant of a site's border router may queue that router's uplink, since it is its own last
router. A publisher deeper in the site checks only the link out of its own, so it takes the queue for distance. With
`queue-beside-publisher` seated on the border router, a 30 ms queue won 15 ms on that publisher's orders on each of three `routed`
seeds of 60 nodes. The seat was a one-line trial, `edge_above` in `sit_beside_a_sender`, and is not yet a form.
Without it seeds 1 and 3 hold. Seed 2 pays either way, with the same figures, since there the form lands on a border router by chance.

In an open venue `slow-anchor` needs only a host, and still wins the router's whole slowness. So open venues do not beat all of
`host-only`.

## Tests that play every form

The old test of every attack at once had 15 colluders, and so played 15 forms. With 15% colluding it takes about 900 nodes to
play them all. That was tried, and took 390 s on one core, which is too long for the suite. The forms are now played alone,
and in teams of 15 until all have had a turn. Those that only a trace shows are played for ten minutes, beside false reports.
A cheap test checks that a venue of 1,000 nodes deals every form, since the published figures rest on that.

## Where a form belongs

A vouched link that is replaced by a shorter one, with a queue held in its place, changes no echo at all. It is in
`false-fact`, as `stale-length`, since what has failed is the fact. Floats behind floods are hard to see too, but they need
nothing that the threat model withholds, so they are in `all`.

An echo flood does nothing on `clean`, because Linux does not limit echoes. Giving victims' routers a limit would have
changed the profile, so the colluder picks such a site for itself, or a victim that has one on `internet`.

## On real routers

These are single real runs of 8 daemons, with `evencast routers run --layout cities --equal-ecmp --facts stated`.

With true facts, held, sudden and pulsed queues beside a publisher gained under 0.13 ms, where 0.2.0 lost 15 to 30 ms.
Draining a whole city's errors harmed nobody. Each false fact that was let in won its whole lie, and an anchor on the liar's own
LAN is refused when the venue file is read. A queue in a post's subnet still makes that post's members 30 ms late.

Two more networks were less kind. A flickering queue won 2.3 ms on one, and an unreviewed slow anchor 15 ms. A float within a
city, behind a flood, was still winning 15 ms on all three after 20 s. Unequal branches left an honest member 5.8 ms early on one.

The rig found what the model could not. Linux picks an ECMP branch for ICMP without looking at any port, so every echo
from one sender took one branch. The sender saw no sign of branches, never raced its source ports, and left honest members 4 ms
late. In the model an echo's checksum picks the branch. For the same reason a reply's branch cannot be chosen, and half of what a
slow branch adds is still credited.

The first network that was used, seed 6, has slow and private routers, and was unfair by 3.7 ms whatever the liar did. The
tricks are therefore played on networks with none, so that what is left is the liar's doing.
