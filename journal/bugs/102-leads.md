# 102: Tests of the clients, archives and a rolling upgrade

A tester, a model, ran real daemons of 311b138f on a busy machine. It found 102.1 to 102.4.

## What held

Each case ran once.

- **Upgrades.** Four nodes and an archive went from 0.4.0 to this release, back and forward again, with kills, cuts and new rosters. A second venue was upgraded with auctions, and lost five disks. Python publishers and writers of both releases used TLS and a token. All 15,980 confirmed orders counted once and in turn, no refused or expired one counted, and the tapes were equal.
- **Subscribers.** In both runs the new Python subscriber and `subscribe --output` resumed every few seconds at any node, and missed or doubled nothing.
- **Backups and examples.** Two market makers and two books of 0.4.0 ran through an upgrade and a revocation. Three nodes were then restored in turn, with empty disks, from backups of before the upgrade. The maker kept its lease, and the books agreed on all 393 blocks.
- **The WebSocket.** Mistyped terms had their orders refused, and scopes held. A reload closed a withdrawn token's stream and a narrowed token's subscription, and left a writer open.
- **Rates.** Writers kept their default leases for 20 s, while another client offered three times the node's rate.
- **Clients' clocks.** The command published with its clock a day off either way, after a restart of the node and after a lost disk.
- **Proofs.** After a revocation, a change of clerks and a restart of the tape, `verify` judged a node's and an archive's proofs alike. Python's `verify_batch` read that venue file.
- **Archives.** One that began late fetched the older blocks from another. Damage to a first file was listed as missing. `validate` accepted 18 of 25 forms of an archive's config, and named the fault in each of the others.

## Leads

None of these has a script.

- Subscribers that changed release at every resumption, and a plain WebSocket client, undid 30 or 31 confirmed orders of writers after a lost disk. One was shown four orders twice, and the one that we traced came through 0.4.0 both times. We take these for 71.1, 74.5 and 102.1. docs/client-api.md now tells the author of a client that an `abandoned` order may stand through another node. [A node cannot always know that](../copies-of-an-order.md#why-the-node-cannot-decide-alone).
- An archive that has fetched older blocks has two files numbered 0. If its operator removes only the large one, the archive fetches that history again.
- A Python writer lapsed in a long call after a burst of 12 MB, under the default rules. The node had refused two orders, so that is probably 99.2.
- `evencast publish` with no `--rate` does not wait out `over_rate`. It had 1,974 of 2,000 lines refused at a limit of 100 a second, though the manual says that it waits out passing refusals. The code means to do so only with `--rate`, and the manual now says that.
- The package and a switch of the wire were not run.
