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
together could make a node withdraw confirmed orders. So it takes a decisive number, which holds an honest member of any quorum that could have confirmed what follows the opening.

Each pong is searched for one such head at random, and one appeal is open at a time. In a venue of 4,000 it can therefore take minutes to notice.

## What was not built

A publisher does not go back on its own opening. That would withdraw orders that it has accepted, and its traders would have to be told which. With the roster checked at every start, an honest opening is refused only if over a third of the witnesses lose
their disks or are replaced together. Such a node says that it is not `confirming`, and recovers on an empty data directory.
