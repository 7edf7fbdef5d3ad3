# 26.1: No node starts on a founding with `departures` that an earlier build signed

The seventh core tester, a model, found it. Its grade is Stuck, and it is closed. It is a regression that came with the fix for 23.3. It reaches only venues that were founded on a build between releases, since 0.2.0 writes no `departures`.

## The promise

A node starts on the files that it ran on before an upgrade (D15, and CHANGELOG.md).

## How it shows

On d957075, a member is removed by `venue remove`, and the venue then names a signer and runs. On 37cdecd every node exits at its start, with "roster 1 does not follow roster 0 as it is here, which may have been edited".
If nobody was removed before the founding, all start.

## The cause

The earlier build left `departures` in the founded file, but out of the founding's digest. The digest in crates/roster/src/terms.rs now covers any that the file has, so it is no longer the one that the signers signed.

## Since rosters are always signed

It is closed with no change, and its script is deleted. No release wrote such a founding, and release 0.3.0 did not load one either. Now that [every change is a signed roster](../signed-history.md), nothing writes `departures`.
