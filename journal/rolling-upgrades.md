# Upgrades that do not stop the venue

A model wrote this. Every release so far changed the first byte of every datagram, so all members had to restart together.

## The decision

**A wire is a set of frames, and a changed frame gets a new tag.** A node reads both of its wires at all times. It sends the one in force, which the roster names with a block.
So nodes need not switch at the same moment, no session is opened again, and a datagram that was booked before the switch is still read after it.

| Option | Why not |
|---|---|
| The header's first byte names the wire of the frames | Frames are encoded when a burst is booked, and sealed up to a hold later by other threads. Each queue between them would have to carry the wire |
| Each pair agrees on a wire in its handshake | A timed copy is encoded once for all peers. Two forms would make two sizes of copy, and let a peer choose its own |
| The switch comes by itself once enough members say that they are ready | Colluders could then choose the day, and no firm would know its deadline |

We built none of those three.

- **Each hello carries the sender's release**, under its tag. `peers` shows it, and `review`, `submit` and `venue wire` count it. They ask for a quorum of the clerks, before and after the roster, and as large a share of the members. So 15% who lie cannot block a switch. A member that falsely claims to be ready is no worse than one that goes silent.
- **A node that cannot speak the wire in force exits.** It could limp on by repair, but would read late. It first waits for its opening to be final, or for 45 s, because an old disk may hold a switch that a later roster took back.
- **A node that knows of no block assumes that the switch has happened.** Otherwise a new disk could not talk to peers whose release has dropped the old wire.
- **Going back needs no running node**, since a wrong switch may have stopped all of them.

## The proof

Builds with the test network have a stand-in for the next wire, in which the timed copy has another tag and layout. We chose that frame because it is the one that fairness rests on.

| Test | What it shows |
|---|---|
| `wires` in `crates/proto/tests/venue`, in virtual time | Seven nodes are killed and upgraded in turn while all publish. No order is lost, nobody switches before the block, and the worst lag across the switch is no more than before it, which is under 1 ms. A second roll, to a release that cannot read the old frame, drops nothing |
| The same file, as controls | A node that was left behind does drop the new copies, and is told to stop. So is one that skips a release |
| `wires` in `tests/operate`, on four daemons | Two traders publish throughout. `review` refuses two of four, the node left behind exits, and every order is on every tape once, in its turn |

## What is not shown

- The stand-in is the same binary. Two real releases have never met.
- Posts follow no tape, so they switch with the roster and not at its block. A member that is not yet upgraded then gets their copies by repair. `review` cannot see a post's release, and no test has posts.
- A change to a header, to a batch's signed bytes or to the tape's rules needs more than a tag. The block gives such a change a place to begin, and nothing else is built for it.
