# Signed rosters

The parts on rotations were later undone: see [rekey-by-request.md](rekey-by-request.md).

## The problem
Whoever held the venue file was an operator. Alone, that party could replace a member's key and trade in its name, bring back an expelled member with an older
file, or vouch for a false link. The file had no number or signature, and was carried round by hand.

## Whole rosters, or differences
A roster of 4,000 members is about 600 KB of TOML, and 4,000 nodes must have a change within 5 s.

| Option | Verdict |
|---|---|
| Sign each whole file | A node that was away needs every file, or must trust a jump past a change of signers. And a signer reviews a diff that it has to compute. |
| **Sign the difference, chained by digest** | One admission is about 700 bytes, which is one datagram. What is signed is what is reviewed. |

The digest is over the parsed value's JSON, not the file's bytes, so a file survives editors, line endings and comments. The price is that the names and order of
those fields are now a stored format.

A replacement of a key and a member's own rotation are different kinds of change. The signers cannot write a second key or a former key at all: they can only carry the member's own signed step.
Otherwise they could pass a replacement off as a rotation, and subscribers would never be told.

## Rotations are outside the numbering
My first plan gave a member's own rotation the next roster number. Then any member could race the signers, or another member, and fork the chain at will. So a rotation lies on top of the newest
roster, and the next amendment makes it final.

Two rival rotations from one key need a rule. "The lower digest wins" makes all nodes agree, but a thief of a key that was retired long ago could grind for it, and a publisher could
use it to disown the key that signed its confirmed orders. So the first seen wins and the rival raises an alarm. A node that was away can be shown the thief's first, until the next roster. That limit is in the manual.

## More than half
With a threshold of half or less, two sets of honest signers can each sign a roster of one number. So the threshold must be a majority, and `sign` remembers what its key has signed. A fork then needs a signer who cheats, and is its own proof.

## Spreading
A node tells 16 random peers its number and digest when they change, and one each second. A peer that lacks something fetches it, with one fetch for each peer so that a staller blocks nobody.
Pushing the roster itself would save a round trip at each hop, but would let any member make all others check signatures. The core only carries these notes. They are checked on the main thread,
since building a roster of 4,000 takes milliseconds that the hand-over thread cannot spare, and changes are adopted twice a second at most.

Simulated, with the gossip alone: 4,000 nodes on a line 150 ms long, 15% silent and 1% of notes lost. One admission reached every node that speaks in 468, 588 and 440 ms, on three seeds
(`cargo test --release -p evencast-roster -- --ignored --nocapture`). A daemon adds up to 1 s to notice the file, and 0.5 s to adopt the roster.

## What a review can settle
Almost nothing, and it says so. A member with a routed prefix can play a subnet, and a held queue can play a link. Probes can only contradict: a swallowed broadcast address inside the claimed subnet,
a link shorter than is vouched for, or a landmark farther than the member itself.

## News that needs the session it would open
An independent check found two ways never to recover, and one never to learn. A member that changed its key while stopped could greet nobody, and the manual's `mv` had
destroyed the old key. A node that was away while all its peers changed theirs was as lost. And a removed member said "cut off" for ever. All three had one cause: rosters
travelled only inside sessions, and a session needs the very thing that had changed. My tests had always waited for the news to spread before the next step.

| Option | Verdict |
|---|---|
| `rekey` waits until two thirds hold the change | It mends only the first, and makes the other third depend on gossip. Not built. |
| Gossip in the clear between peers that have no session | A forged `Want` would aim 37 KB at a member. Not built. |
| **The hello's padding carries the sender's own last three changes** | No new datagram, timer or reply. Each step is signed, so nothing need authenticate it. At most 100 a second are checked. |

A removal now waits 900 ms, and its news also goes to the member that it removes. One that is away then is never told, and `status` names that as a possible cause.
