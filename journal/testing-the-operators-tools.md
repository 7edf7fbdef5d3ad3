# Testing the operator's tools

A model used the operator's and the signers' tools of release 0.5.0 as the manual says, on real daemons. It found bugs 188.1 to 188.8. It also recorded [that release's files](../tests/fixtures/release-0.5.0/README.md) as fixtures.

## What held

Each row is one run, unless it says otherwise.

| Test | Result |
|---|---|
| Four random series of 100 to 240 s under load, among five to seven members and two archives. The steps were copies of running data directories, restores of all or part of those, old venue files, deleted parts, new disks, new clerks, changes of key, revocations, and restarts of the tape with one clerk left. Each step waited for the venue to recover. | Every venue recovered. Nodes and archives had one tape, with 95,171 confirmed orders on it once and in every replay. The check excused the orders that a clerk confirmed in its last second before a restart of the tape. |
| All four clerks changed their keys in the same two rosters. A new disk and an archive missed the second. | The tape went on, and both caught up. |
| Both disks of a venue of two were replaced in turn over a slow link, each once its tape had caught up. It ran with 24 MB and with 56 MB. | No order was lost. |
| An archive began 15 s behind on a link of 10 Mbit/s, with a flow of about 7 Mbit/s, and one source or four. | It caught up within a minute. |
| An archive's lowest files were removed, while a second archive still had them. | They stayed dropped, and the archive was healthy. |
| A venue of one lost its disk, and began a new tape. | Its archive kept the old tape, took nothing of the new, and said that it was behind. |
| `usage` was read through a change of firm, a share and a removal. | Its rates were within 1% once settled. A firm whose first member has been removed has no name in it. |
| An exported roster, a proposal, a provider's sites and two configs were saved in the ways that people save files. | None was misread in silence. |
| The project's random series ran for 120 s among 14 nodes with 13 clerks and logs of 2 MiB, with nine power cuts, ten blackouts and slow disks. | No promise broke among 9,036 confirmed orders. |
| Two rosters of one number named different firms, and the manual's steps kept the one that the tape had named. | Every node and archive then gave the same blocks. The nodes that were not restarted kept their alarm. |

## Leads

In one run, the same steps kept the other of the two rosters, which had the same clerks. Nothing objected, and final blocks then came with other changes of firm under the same hashes. An archive with the losing roster was healthy, and raised no alarm. That needs signers who sign twice, which the promises leave out, but the manual should say that a roster which a block names must stand.

The rest come from reading alone.

- The archive's unit keeps its data directory at the mode 0700, so an engine of another user cannot reach `snapshots`, as the manual asks.
- The units' reload runs `validate` first. So a bad certificate or venue file keeps a removed token working, though the daemon takes care to prevent that. The reload does fail.
- A node writes its venue file once for each roster, so a file that a restore puts back stays old.
- Only `review` checks a restart of the tape against a node. `submit` does not, and nor does an only signer's `venue restart-tape`.
- An admission that shares its proposal with a change of key or of firm needs no approvals, which is a case of 165.1.

The package was not built, and systemd did not run. No posts ran, and no review probed real routers.
