# One time for instants, expiries, leases and the tape

## The problem

A node had up to three times of day. Its core and its clients went by the clerks' clocks. Its clerk doubted a leap of those for up to ten minutes. An owner of posts went by its own host, whatever the clerks said.
Each difference made a bug: [77.2](bugs/77.2-stale-quote-counts-after-a-step.md), [77.4](bugs/77.4-small-step-lets-answers-pass.md) and [38.1](bugs/38.1-tape-stays-ahead-of-corrected-clocks.md).

## Which way may the time jump?

An expiry is safe if the time runs at least as fast as true time. A jump ahead only expires quotes early, while a doubted jump or a fall keeps them alive. So the venue's time follows the clocks ahead at once, and never goes back on what a clerk has told a member.

Only the chosen option was built. The others failed on paper.

| Option | Why not |
|---|---|
| Every node doubts a leap, and not only the clerk | A leap looks like a suspension of the hosts. Quotes from before the suspension would count |
| Judge an expiry by the later of the instant and the block's end | The instant is before the expiry anyway, and old tapes would change their meaning |
| Each clerk rounds its lead up to whole seconds, so that no note changes | A clerk 0.2 s slow would then answer 0.8 s fast. Loose clocks would ratchet the time ahead without end |
| Keep the lead for good | A correction of 10 s would leave every `end_ns` 10 s off for ever |
| Each clerk lets its own lead fade from its own step | Clerks that are corrected a minute apart end up 60 ms apart, which their round trips can hide |
| **A clerk states its lead in each answer. All take the median, and it fades only while most clerks have one** | Chosen. With right clocks, all nodes stay within 0.25 ms in the tests |

A lead fades by a millisecond a second. Faster would falsify the hold: at one part in 100, an order held for 160 ms would land 1.6 ms before the time that it names.

**The cost.** If most clerks' clocks are an hour fast, even for a moment, the venue's time is ahead for 41 days. Orders are on time meanwhile, and the libraries take their expiries from the node, but a program that takes `expires_ns` from its own clock has its orders refused. Before, a slip of under ten minutes left no trace.

## A restart

Clerks that restarted during a lead first went on from the tape's end, so their stop did not count against expiries ([86.2](bugs/86.2-stale-quote-counts-after-most-clerks-restart.md)).
Saving the lead alone would have missed the likeliest way to mend a fast clock, which is to stop the node, set the clock, and start it. So a node saves both clocks every 10 s, with the kernel's boot id, and the raw clock measures a stop within one boot.
The raw clock drifts, and over a weekend that would pass for a step of seconds. The fade of one part in 1,000 goes on during the stop, and I took it for twice the worst drift that the kernel corrects. That was wrong by a factor of 200 ([123.1](bugs/123.1-fast-raw-clock-runs-the-time-away.md)), and one boot can have several raw clocks ([123.2](bugs/123.2-another-time-namespace-moves-the-time.md)).

## A step of one host's clock

The offset was renewed every 50 ms, and was added to the host's clock, so a step showed in between. A setting now remembers both clocks, and leaves out a step until the next review.
My first draft did that for deadlines too. A host that wakes from a suspension would then have published orders that had timed out, so deadlines count a step ahead at once.
A node that sees a step, or an answer that contradicts the last one, asks again at once, and not after 4 s. That also follows clerks that slew quickly.

## Owners of posts

Posts send by their own clocks, which is why their owner ignored the clerks. Its quotes then never expired if its clock was fast. The core now takes the venue's time like any other, and converts to the host's for all that passes to a post or a lender.

## Two against two

With two clocks of four a second fast, the bounds spanned both halves, and nobody yielded. All now go by the earlier half, since a step ahead is the costly one to undo. Each half must be large enough to hold an honest clerk.

## The wire

`Note::Time` has two more fields at its end. Release 0.4.0 ignores them, and follows a lead as it would any other wrong clock of its own.

## Tests that changed

Three tests in `clients/python/tests/test_node_clock.py` set a lone node's clock back an hour, and waited for its time to follow. They now set it back 0.9 s, which it does follow, and a fourth shows that an hour is not followed.
