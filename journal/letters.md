# Rosters by letter

## The problem

Rosters travel in sessions, and a session needs each side to know the other's key and address. So a node that had missed its peers' changes could not learn of them ([4.11](bugs/4.11-frozen-roster.md)), nor could a post whose
only owner had a new id ([15.4](bugs/15.4-post-ignores-a-readmitted-owner.md)). A member that alone held its own revocation could tell nobody ([21.7](bugs/21.7-own-revocation-is-lost-at-a-prompt-restart.md)).

## Options

| Option | Verdict |
|---|---|
| Introductions in hellos, as release 0.2.0 had | They were [removed](rekey-by-request.md) because strangers could spend the core thread's time. They did not cover moves or revocations. Not built. |
| Let the core run on a roster that has not passed the poll | Replaced signers could then have orders taken under their own keys. Not built. |
| **The same notes outside sessions, on the chores' thread** | The core only copies such a datagram. The fetch and the poll are those of the gossip. |

## How it works

A node whose own key or address has ever changed, or that was admitted after the founding, offers its newest roster to one random member and one of its posts each second. It is the side that can begin, since it knows where
the other is. A receiver that lacks those rosters, and does not know the sender as it is, fetches them all, checks the signers, and polls a sample of the members that it knows.

Replaced signers can sign a false history, so the poll is what counts, and two things had to change in it.

- Such a history can give every member a key of its own. So an answer counts only under a key that the receiver knows, or that the member's own signed rotations lead to from one.
- It can also move every honest member to an address that never answers. So members are asked at their old addresses too, and a third is never enough, as it is in sessions. Half of the others must agree.

## What it costs

Such a node sends up to two datagrams of 128 bytes a second. Anybody can send a letter, and each costs a key agreement, so a node reads at most 256 a second from strangers. A flood of letters [once kept](bugs/186.3-junk-letters-keep-a-node-out.md) a stranded node stranded.
It does not touch the gossip in sessions. With 130,000 junk letters a second at one of four real nodes, the chores took a quarter of a core, and the node still confirmed orders and took a new roster. Rosters are sent only to members and to the node's own posts, at their listed addresses. A stranger's question gets an answer that is no longer than itself.
