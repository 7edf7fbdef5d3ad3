# Splitting `proto` and `survey`

## The problem
At 475c4788 `proto` had 24,000 lines and six jobs. The tape, the clerk, the replica, the store, the roster and the client each depended on all of it, for a batch and a key. The open venues' crate also held the signers' review and the production estimator, so it could not be frozen.

## What moved
Each move renamed files, and changed little but imports and visibility, so that work under way could follow it by a rebase.

| Crate | From | What it frees |
|---|---|---|
| `batch` | `proto` | Those six crates no longer depend on `proto` |
| `wire` | `proto` | Frames, bodies and sealing need nothing of the core. `Ration` and `Release::later` went down with them |
| `review` | `survey` | It used no line of the survey. `suggest` and the testbed's `world` no longer depend on that |
| `estimator` | `survey` | `Distances` now sits above both estimators. Its tests stay in `survey`, since nearly all are of open venues |

## What did not
**`posts` stays.** Thirteen of its files take the core's `Context`, and a post sends with the publisher's planner, calendar and bursts, and receives with the stream's assembly. So it can leave only after sending and receiving have, and those wait until `Context` is divided.

**`proto` still re-exports `batch` and `wire`.** About 100 files outside it use those paths.

## One rig
The Python cases had five rigs, with 1,439 lines. Three ran a venue on loopback, and two of those were the same file. They are now tests/rig.py. The two for Linux routers are one module on top of it, and the whole has 635 lines.
Each folder has a link to the rig, because scripts are also run by themselves. A package would have needed a path to be set in each.

Against 475c4788, 23 of the 25 cases passed with the new rig, and 11 of the 15 scripts of open bugs showed theirs. The other four scripts, and one of the two cases, failed with the old rigs too, on the same crowded machine, though the script of 100.1 failed in another way. The other case could not offer its 20,000 orders a second there, and was not run again.

The first of those cases, `full_proposal_cannot_be_signed`, had gone stale. From 33 members on, a review objects to a founder with no subnet, so it never reached the limit of size. Its founder now has one, and it asks for four signers of five, since three are now refused. It then passed against 475c4788.

## The metrics' format
| Library | Catch |
|---|---|
| `prometheus-client`, which the clerk already links | It writes only OpenMetrics. The buckets `le="1"`, `"2"`, `"5"` and `"30"` would become `"1.0"` and so on, which Prometheus 2 stores as new series, and the content type would change |
| **`prometheus`** | Taken. It writes the format that was served, from plain values, and adds no other crate |

It saves no lines, but labels are now escaped by a library. An infinite value is written `inf` for `+Inf`, and a gauge with no sample is left out.

## Names
Nine types were called `Answer`, eight `Entry`, seven `Way` and five `Desk`, in the product alone. Most now say what they are, such as `Dialled`, `Extent`, `Egress` and `RouteToSite`. `Herald` and `Conveyor` are `FinalityFeed` and `ClerkFeed`. The final `Link` is `FinalPlace`, and not `FinalBatch`, since a cut has no batch.

Three names still have several meanings, because their files were being changed: `Answer` in `api` and in `distance`, `Entry` in `tape` and in `replica`, and `Desk` in `tape`, `distance` and twice in the testbed. Many variables and some files keep the old words.
