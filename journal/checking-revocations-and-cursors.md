# Checking the fixes of revocations and cursors

A model read the fixes in [taking-a-right-away](taking-a-right-away.md) and [bounded-cursors](bounded-cursors.md), and tried to break them on unchanged daemons for half an hour. The build had the profile `dev`, and ran on six cores that others shared.

## What broke

| Bug | What happens | Release 0.5.0 has it |
|---|---|---|
| [193.1](bugs/193.1-a-refused-roster-holds-up-a-revocation.md) | A signed roster that `submit` refuses holds up every revocation. | No |
| [193.2](bugs/193.2-a-half-signed-removal-holds-up-a-revocation.md) | A half-signed removal holds up a revocation. | Yes |
| [193.3](bugs/193.3-a-stranger-occupies-the-letters.md) | A stranger with any key keeps a node from catching up. | Yes |
| [193.4](bugs/193.4-a-founder-with-a-new-disk-passes-for-the-history.md) | A founder with a new disk passes the guard, and the history is lost. | Yes |
| [193.5](bugs/193.5-an-admission-in-transit-holds-up-a-revocation.md) | A revocation waits for an admission that is on its way. | Yes |
| [193.6](bugs/193.6-a-paused-upload-stops-other-bookmarks.md) | A paused subscriber stops others of its token from resuming. | No |
| [193.7](bugs/193.7-a-renewal-with-no-node-drops-the-inlets.md) | A renewal with no node beside it drops a site's inlets. | No |

Two more things lacked an upgrade step when they were tried.

- Approving a renewal now needs `--provider-asked` if the site has a listed slow hop or last router. Release 0.5.0 asked nothing. Each case had one run on each build.
- A cursor of `subscribe --prefix --output` that had failed as `diverged` on release 0.5.0 ([183.9](bugs/183.9-filtered-command-fails-as-diverged.md)) still fails after the upgrade, in 2 of 2 such cases. The one that was read had a false `unrecorded`, which that release had saved. With `--after`, the upgrade was the cure.

## What held

- Three series of 130 s cut off, killed and wiped the two nodes of a firm, under two writers and two plain publishers. Ten commands subscribed, with and without a prefix, by `--output` and by `--after`, and were stopped or killed every few seconds. Four of them began on release 0.5.0 and went on with this build. Apart from the cursors above, none lacked an order, had one twice without `repeat`, kept an abandoned one, or was told `gap`.
- One token sent six kinds of costly or damaged bookmark on 150 connections, in one run. Another token's bookmark of 3 MiB always resumed, and its orders were confirmed. The node was never seen above 1.1 GiB. Resuming mostly took under 3 s, but up to 11 s beside bookmarks that name thousands of publishers. The cores were overloaded then, and that had no control.
- A revocation by itself reached the clerks of a venue of 3,005, of which five ran, in about 2 s.
- A disputed `reseed` held up no revocation.

## Leads that were not run

- A thief who holds a clerk's key can object in each poll, which brings back its full 4 s. Two rosters would then take over 5 s.
- The guard on the history takes members for down if the node beside the command is cut off from them, or has only just started.
- The guard against a switch that goes back trusts one node's tape, which may be behind the switch's block.
- No poll was tried with false answers, and the JavaScript and Python subscribers were not in the series.
