# Reviews and appeals

## The problem

The witnesses' word on an opening was taken at one moment: when a node that held a stray asked for it. That was too late for a node whose witnesses had since stopped or left, and it never came for a node that had no reason to ask.

## Settling an opening

Take four witnesses. H holds a stray, A and B have followed the opening, and C is down. H cannot tell that from a stray which H, C and a false A confirmed. So no lower threshold is safe, and H needs evidence of what C said.

| Option | Verdict |
|---|---|
| Take orders that were confirmed past the opening as evidence | Acknowledgements are not signed, so only the publisher knows of them, and it is the suspect. |
| Sign the promises, and have the publisher keep them | Up to 8 KB for each start, which must outlive the publisher's next lost disk. A leaver's signature shows nothing once its key has ended. |
| **Each witness counts for itself, and H believes a third of them** | A third holds an honest witness, and that one has seen a decisive number hold the opening. It needs one more number in each word. |

What is counted is that a witness has acknowledged the chain up to the opening, and not that it consents. Consent to a later opening says nothing of an earlier one, so one number could not cover both.

## Standing by a chain that came by catching up

| Option | Verdict |
|---|---|
| Defend all that is held, unless a promise is outstanding | A new disk forgets its promise, and can fetch a stray. It would then refuse an honest opening for good. |
| Have the publisher solicit new witnesses | Kept, but a dishonest or stopped publisher does not. |
| **Stand by what over a third of the witnesses have acknowledged** | So many leave no quorum that could have promised an opening over it. After a change of roster, the witnesses of the roster before count too. |

## Going back

A node that has followed a false opening sees peers whose heads lie in its jump. So does every node while an honest publisher's stray is still about. If over a third of objections were enough to go back, the holders of a stray and the colluders
together could make a node withdraw confirmed orders. So it takes two thirds, which hold an honest member of any quorum that could have confirmed what follows the opening.

At first a decisive number was enough, and any opening could be appealed. But members leave, and of two witnesses one is decisive, so a single holder of a stray [withdrew confirmed orders](bugs/7.20-appeal-withdraws-confirmed-orders.md). A node now never appeals an opening that it knows to be settled.

Each pong is searched for one such head at random, and one appeal is open at a time. In a venue of 4,000 it can therefore take minutes to notice.

## A publisher's own opening

An honest opening is refused only if over a third of the witnesses lose their disks together, or the node ran on a wrong roster. Such a node used to accept orders for good, and every start built on the refused opening again.

It now appeals its own opening: at a start if most witnesses' heads lie in its jump, and later if it cannot confirm. At a start it goes back like any other node. A running node only stops taking orders, and asks to be restarted. To go back there
would withdraw orders that traders are waiting on, and they are told `confirmed` by a single rising number, which would later cover those too. A restart closes their connections, so that they retry.

Refusing all orders until the opening is confirmed was rejected. A member's first batch is its opening, so every new member's first orders would wait a round trip, for a fault that is outside the conditions.
