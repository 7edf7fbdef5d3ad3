# 23.3: A venue that names signers forgets its `departures`, and its joiners are never `caught_up`

The sixth core tester, a model, found it. Its grade is Stuck, and the joiners also lack confirmed orders, and it is fixed. That they lack the orders is a way round the fixes for 7.3 and 16.2, and d957075 has it too.
That they never say `caught_up` came with the fix for 16.2.

## The promise

A confirmed order reaches every subscriber (D1), and no warning stays (D15). docs/guarantees.md says that signed rosters or the `venue` commands record who the elders are, and gives two remedies for a file that does not.

## How it shows

In a venue of four with no signers, node 1 confirms an order and is removed by `venue remove`. Seven members are listed, the venue names a signer, and the seven start. They never get the order, and never say `caught_up`.
Neither remedy applies, since the publisher has left and a signed venue's `departures` are not read. With no signer, all get the order.

If node 1's key was revoked instead, it is the same even when the seven are admitted by a signed roster after the founding. That lasts until node 1 starts again.

## The cause

The founding terms carry no `departures`, and `ends_of` in crates/proto/src/confirm/elders.rs reads them only if there are no signers. It takes all the founders of the signed venue for a leaver's elders, and knows of
no key that was revoked before the founding. `Inquiry::other_juries` then finds no history, asks the lowest ids, and gets `Finding::Unvouched` for good.

## The fix

A founding now keeps the file's `departures`, and they name the elders of what ended before it. The founding's digest covers them if there are any, so the digests of earlier releases stay as they were.
A signer is warned of an entry that leaves out half of the members.

What the file did not record before the founding cannot be added afterwards. Joiners that triple such a venue stay out of `caught_up`, which is true of them.

`departures_from_before_a_founding_still_name_the_elders` in `crates/proto/tests/venue/elders.rs` shows it, and `crates/roster/tests/rosters/chain.rs` has a test of the digest.
