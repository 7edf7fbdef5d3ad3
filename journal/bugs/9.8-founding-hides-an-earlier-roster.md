# 9.8: The firm that collects a founding can hide members and facts from every signer

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that collecting the requests gives a firm "no power, because every signer reviews the proposal", and that `review` "shows the
whole founding, and probes each site".

## How it shows

The collector founds the venue alone, with three members of its own that have 40 ms of last link. It proposes the real firms and signers as roster 2,
and pastes the `draft` of the first proposal into the second. A signer with no venue file runs `review`, `sign` and `submit`, which all exit with 0.
The review lists and checks the real firms, the seed and the signers, and shows nothing of the three members, their site or the rules. Only its
heading, "roster 2", and the ids differ from a true founding. All firms then see one fingerprint, and the collector has most of the witnesses and a
head start.

## The cause

`SignedFiles::chain_for` in src/commands/operate/signing.rs takes the draft from the proposal when there is no signed venue file. `Proposal::read` in
crates/config/src/signed.rs then applies the earlier rosters that the same file carries, which only the draft's own signers vouch for. The chain is no
longer a draft, so `Chain::under_review` shows only the last roster.

## The fix

A proposal that carries earlier rosters is refused by whoever holds only a draft.

The test is `a_founding_that_hides_an_earlier_roster_is_refused` in `tests/operate/proposals.rs`.
