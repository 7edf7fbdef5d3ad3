# 23.6: A node that crashes just after showing a false version tells its subscriber no `fork`

The sixth core tester, a model, found it. Its grade is Wrong, and it is now fixed. It was a way round the fixes for 2.9 and 19.3, and no regression: d957075 has it too. It takes a key that signs two versions.

## The promise

The README says that a subscriber which is away while its node changes versions can keep the other order, but is told `fork` (2.9). A publisher that signs two batches for one place is barred (D18).

## How it shows

In a venue of four, two processes with node 1's key sign orders under the same numbers, and one version is confirmed. Node 4 is cut off, shows the other version to a subscriber, and is killed within two seconds.
It starts again, and fetches the confirmed version. The subscriber resumes, and is told `abandoned` of only its last 20 orders, as after an honest lost disk. It keeps the other false orders, lacks confirmed ones, and is told no `fork`.
Nobody is barred. If node 4 is killed three seconds later, the subscriber is told `fork`.

`tests/open_bugs/core_finds/a-crash-forgets-the-version-that-was-shown.py` shows it.

## The cause

A batch for which nothing waits is written only after `LAZY_COMMIT_INTERVAL` in crates/store/src/writer.rs, which is 2 s, though subscribers are shown it at once. After the crash no node has the false version, so none has a proof.
A cursor holds a number and no hash, so `Subscription::open` in crates/api/src/subscription.rs cannot tell that the subscriber read another version. A lost disk at that node should have the same effect.

## Why it stays open

No node has the false version any more, and the subscriber's request is the same as that of one which read the confirmed version. So [no node can tell](2.9-dishonest-publisher.md) in client protocol 1.

Committing every record at once, in place of after 2 s, was tried on real daemons with the tester's script.

| Commits | Node 4 is killed | Runs of three with no `fork` |
|---|---|---|
| After 2 s, as released | 0.1 s after it showed the order | 3 |
| At once | 0.1 s after | 0 |
| At once | As soon as the subscriber has the order | 1 |
| At once | 0.1 s after, and loses its disk | 3 |

That only narrows the window, and every node would sync without pause, with its own orders waiting behind those syncs. It was undone.
To show a batch only once it is on disk would close the window for a crash and not for a lost disk, and would put a sync in the path of every order. That was not built.

## Since then

It is closed. [A position now names its batch](../positions.md), and the node refuses this subscriber as `diverged`. `a_subscriber_that_has_read_another_version_is_refused_though_no_node_has_a_proof` in crates/api/tests/server replaces the script.
