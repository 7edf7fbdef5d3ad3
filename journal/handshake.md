# The handshake

## The problem
Each pair needs a key, proof that the peer receives at its address, and nonces that no restart can repeat. There are 8 million pairs
in a full venue, and the lab must be able to tell from packets alone when a host could read an order.

Release 0.1.0 hashed a static X25519 secret with a token from each side. Review found four faults in it:
- No forward secrecy. I had argued that an order is public after 175 ms, so that this bought nothing.
- The thief of a key could pose as anyone to its owner, since the static secret was all that either side proved.
- A replayed hello was charged to its supposed sender's allowance, and so kept that peer from reconnecting.
- A forged hello that named a member's second key cost a key agreement each time, 43 us.

## Options
| Option | CPU for each peer | Catch |
|---|---|---|
| Static agreement and tokens (0.1.0) | 43 us | The faults above |
| Noise KK with `snow`'s own X25519, 59 us a multiplication | about 340 us, worked out and not run | |
| **Noise KK with aws-lc's X25519, 27 us a multiplication** | 186 us: 45 for the hello's tag key, and 141 for either role | The lab needs a way in |

So a node spends 0.75 s greeting 4,000 peers, and ten daemons on a core spend 7.5 s. I had turned Noise down without timing it.
Its static-static multiplication repeats the one behind the tag key; saving that would take 27 us off, and I left it.

Only the handshake is Noise. Its transport has one counter for each direction, and a burst needs one counter for all peers (below).

## Replays and forgeries
A tag under the static secret goes outside Noise, as WireGuard's first MAC does. The secret is kept for each listed key, so a forger causes
one agreement for each key, ever. A key's thief can make tags, which gets it an answer that it cannot use.

Noise's first message can be replayed. WireGuard refuses any whose time is not the newest, which locks out a node whose clock went back.
A cookie round for every offer costs two more full datagrams for each pair. Here the time only saves that round: an offer that is not the newest gets a
token, and must bring it back. No allowance is charged before that, and every authentic hello gets at most one reply of its own size, so there
is nothing for a replay to use up.

A node that has just started knows no newest time, and may answer a replay. Its peer sees an answer to nothing that it holds, and offers
afresh. My first version told a repeated answer by the handshake's name alone. The test that replays every hello of four restarts showed
the replayed offer being the very one of the peer's live session, so the name matched and the two stayed apart for eight retries. The ephemeral key is now
compared too. With a replay, a restart and a clock set back all at once, a pair still waits three retries.

## The storm
4,000 daemons took 609 s to start on 30 cores. That is 133 daemons on a core, and 530,000 greetings for each core, each asked again every 7 s.
- A node makes one offer or answer in each 250 us, answers first. So it reads its socket in between, and 600 colluders that shake hands at once delay
  a timed copy by one answer, not by 110 ms.
- Offers and answers are kept, so a retry costs a hash. Key work is done once for each pair, however slow the machine.
- Whoever is greeted first does not greet back. Offers that cross are settled by id.
- No hello is sent again while first sessions are still opening (bcb9b0f).

As a stand-in I started 560 daemons on 8 cores, which gives each core the pairs of 4,000 daemons at ten a core. It also gives each core seven times the daemons, with all their
pings, so it is harsher. Release 0.1.0 was ready in 14.7 s. Noise took 33.7 s, and a later build 51.7 and 62.4 s, with 3 million packets dropped by the hub. With retries held back, one
machine took 29.3 s and dropped none, and two were not ready within 100 s. So a saturated start can still collapse, and I have not shown that holding retries helps. I did not find the cause. The
pings of the start's sweep are the suspect: they now fill their datagrams, and go again every 150 ms.

## Seeing inside
With ephemeral keys an observer cannot open the packets. A key log would have to travel from each daemon to the lab's taps. In its place, a
build with the `testbed` feature can draw ephemeral keys from the long-term key and the handshake's name, and a tap that holds that key plays the node's side
again from the hellos that reached it. The work and the packets are production's. The simulator swaps the handshake for a few hashes, through the cipher suite.

## First sketches that were wrong
- **One random number for each start**, shared by all peers. A colluder could learn it from another colluder and echo
  it without receiving anything at its own address. Tokens are for one peer, and move on with every session.
- **One replay window.** Timed copies are sealed up to 175 ms before they leave, and control packets overtake them by
  thousands during a catch-up. There are three lanes. In the timed and body lanes the counter is the same for all peers, since their keys
  differ, so a sending thread needs no state for a peer but its key.
- **Timing the handshake from the last hello sent** makes peers look near when two hellos cross. Hellos carry a stamp with a MAC, which a
  peer can delay but not forge. An answer may wait for its turn, so the two small frames that end a handshake time the round trip again.
- **Small hellos and pings.** Behind an MTU of 1,280 they got through while repair did not, and the node said that it was keeping up.
