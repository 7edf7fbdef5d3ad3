# 13.4: A node with a new disk takes a file with a rotated key, and then refuses the right one for good

The third tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

docs/running-a-node.md says that a node refuses a venue file which brings back a key that has been rotated away.

## How it shows

In a venue with no signers, a member rotates its key. Another node later gets a new disk, and runs on the right file, which lists the old key in
`former_keys`. The file from before the rotation is then handed out by mistake. Every other node refuses it, but this one takes it, and so trusts the
old key again. When the right file is put back, the node refuses that as "out of date", and does not start on it. No message says that its file
`members` must be deleted. By reading, a member that joined after the rotation goes the same way.

## The cause

`Seats::with` in crates/config/src/seats.rs ends only the keys that it has itself seen go, and passes over the roster's `former_keys`. So
`Seats::check` lets the old key in, and `with` then notes the present key as ended. A revoked key is listed nowhere, so a node that came later cannot
know it, and the same mistake would still end the present key there.

## The fix

A node now [remembers former keys too](former-keys-came-back.md), and the test is named there. A node that came after a revocation cannot know the revoked key, so it still cannot tell which of two
files is the older. Its message now says to delete `members` if the last file was the wrong one.
