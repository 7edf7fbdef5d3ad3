# The tape's rules, where they left the trial

The trial proposed fourteen rules and ran seven. These are the places where building them changed something. [The clerk's runtime](tape-clerk-runtime.md), [disk](tape-clerk-disk.md) and
[recovery](tape-clerk-recovery.md) have the rest.

## The certificate covers the blocks

In the trial the clerks agreed on reports, and each worked out the block afterwards. Members would then need the counted rows, and batches on forks that they never saw. Now a clerk works the blocks out before it votes,
and signs their hash and the hash of the cut. A member needs no rule but "append". Every certificate is a checkpoint, so there is no minute's wait for one.

A member gets about two bytes for each batch, and fills in the hashes from its own stream. With 31 clerks at 20,000 orders/s that was 54 KB/s, simulated, of which 28 are certificates. Full entries take 50 bytes.

## One notice for each place does not work

A cheat gives notice of a buy and a sell, reads the others' orders, and shows one. The trial's answer was one notice for each place in the chain. But a notice can name only a hidden parent, so the cheat forks the parent too,
and each notice has a place of its own. Requiring an unbroken chain of notices would make one lost datagram spoil a busy publisher's next hundred batches.

The rule now is that a batch is on time only if every notice dated up to 50 ms before it has had its batch too, on one chain. A lost notice costs only its own batch, at that clerk. The cheat is left with stopping its chain early,
which is the last look that it always had. It can still tell different clerks different things, as it could with signed notices, unless clerks passed those on.

## A leader that dawdles

The trial refused any proposal that did not reach within 800 ms of now. That rests liveness on clocks: with two clerks 10 s apart, every proposal is stale for one. It also lets a false leader make each of its views
last 700 ms, and so hold office fourteen times as long as an honest one.

Each clerk now adds up how late a leader's proposals have been, and refuses them after 1.5 s in all. A term's first proposal always passes, so the tape moves whatever the clocks say.

If the clerks' clocks jump a year ahead and come back, the tape's last block is in the future. It then goes on by one slot each 500 ms, with every order late, until the clocks catch up. That is never, for a year.
Orders are final but have no priority, and nothing short of a new tape mends it. It takes wrong clocks at over a third of the clerks, and at all of a quorum that an honest leader picks.

## Late rows

The trial sent none while the tape was 2 s behind. On slow disks it is always so far behind, and a late batch with no successor would never be taped. They now go once a heartbeat for as long as the tape moves.

A batch that is dated next year was to wait for its slot, and its publisher with it. Anything over 5 s ahead is late at once.

One late row could bring in an hour's backlog as one block. A block now carries at most 16,384 batches that no row names, shared equally among its publishers.

A desk holds 256 MB, and asks the node again for what it had to refuse. My first version went on taking later batches, which could fill it with ones whose parents it had refused.

## Openings

At first a row led back through an opening to the publisher's head, so that a restart lost nothing. For a publisher with no head it stopped at the opening, since older history is not taped.
Those two rules together could stop the tape for good. A new publisher gets two openings counted, of which the second builds on a batch that nobody has. The first gives it a head, and the second then needs that batch.

The mistake was a row that its reporter could decide, and that nobody could once another row was final. So no walk passes an opening now. A desk holds an opening back until what it builds on is final, which
makes a quick restart's first batches late. After 10 s of a healthy tape it gives up on ancestors that nobody has, and it drops a fork that lost in the same way.
That leaves a publisher whose untaped batches every log has retired: nothing more of its is taped until it opens a new epoch.

## Batches that a clerk lacks

**A wrong guess.** I took missing batches to be rare, and fetched one block's at a time. A test then gave one of three clerks none at all, and the tape stalled: as leader it began again whenever a slot closed, and as voter it
needed a round trip for each 50 ms. It now keeps to its bundles, and asks as soon as a proposal arrives.

## Ended keys

Rule 11 made the cut at a roster's block the end of every key that the roster ends. I left that out. A batch's hash does not cover its signature, so two honest clerks can hold one batch under different keys, and a rule on keys
would split their votes. Instead a node stops handing over a key's batches when it has the roster, and a row needs an honest clerk. So a batch that an honest clerk took before then may still come after the roster's block.
Whatever replaces the witnesses should take the tape's word for where a key ends.

It now does. A leaver's chain is closed by the roster's block, which is rule 11. For a revoked key that rule would also break Accepted, since the new key signs the node's unconfirmed batches again, and their hashes are the same.
So those orders stop at the new key's first opening, and every node agrees on that place.
