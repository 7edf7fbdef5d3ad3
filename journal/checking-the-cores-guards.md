# Checking the core's guards against one false member

A model read the core, the replica and the rosters' gossip of release 0.5.0 for what one member can make an honest node do. It tried the likeliest on unchanged daemons, in a venue of four clerks and two other members on loopback, which shared three cores. It found six faults. Each stops or delays honest nodes, and none lost a confirmed order or gave a wrong answer.

The false member is a build with `tests/open_bugs/member_finds/false-frames.patch`. It behaves honestly, and also sends whatever frames a script gives it, so a new trial needs no new build. Apply the patch, build, and name that program in the variable `FALSE`.

| Bug | What the sender spends | What it costs |
|---|---|---|
| [186.1](bugs/186.1-spares-freeze-a-node.md) | 6 MB of shards and spares | A node's core thread for 4 s, and the tape if two clerks of four get them |
| [186.2](bugs/186.2-asking-for-a-large-entry-stops-confirmations.md) | One large block, and then 300 small requests a second | All confirmations at a node |
| [186.3](bugs/186.3-junk-letters-keep-a-node-out.md) | 2 Mbit/s, with no key | A node that needs letters never comes back |
| [186.4](bugs/186.4-receipts-make-the-core-wait-for-the-disk.md) | 300 receipts a second | Every order is 200 ms late at a node whose reads take 1 ms |
| [186.5](bugs/186.5-history-passes-the-limit-on-batches.md) | 30,000 signed batches a second | Over half of a node's core thread |
| [186.6](bugs/186.6-openings-make-subscribers-reconnect.md) | Six pairs of openings a second | A node's subscribers get 9% of honest orders by replay |

In the first, second and fourth, a frame has a fixed price, while its real cost depends on what the sender has put in place beforehand. The fuzz target `member` is unlikely to build such state.

## What held

- For 20 s the false member signed batches with extreme instants, expiries, writers' numbers and turns, odd names, bytes that are not text, and openings that held orders. The commands `subscribe` and `tape`, and the subscribers and tape readers of Python and JavaScript, all went on to the next honest order. The subscribers resumed from what they had saved, and no honest confirmation took over 0.3 s.
- It signed 17,000 openings in 30 s, each with an order. No honest confirmation took over 0.2 s. Each node grew by 13 to 19 MiB, and the run was too short to say whether that stops.
- It sent two clerks about 40,000 false notices a second each. Their threads took 18% of a core, and no confirmation took over 0.2 s.
- By reading, no honest history gives two receipts that bar their signer. A share proves itself, a replayed hello opens nothing, one false clerk cannot move the time, and one member cannot win a poll about rosters or fairness. A writer's terms touch only its own firm. None of these was run.

## Leads that there was no time for

- One member can take nearly all of a node's scans of old files of the tape, and the feeder's pool. One trial did not slow a node that caught up, but the false member also served that node honestly, so it settles nothing. Among 4,000, a member's own share is 2.5 pieces a second, which little more than renews its lease.
- Two members can fill the 96 MiB in which batches wait behind holes, which leaves each honest chain 32 KiB. That room counts only the batches' bytes, and `Streams::holes` walks all of them in each round.
- A member that sends a roster without its new signers' signatures wins the poll and then fails. Meanwhile `Gossip::fetch` passes over the true copies, so it may delay a change of signers.
- Any member's `End` or `TooOld` with a high number resets `hopeful_at`, so a node never says that its tape needs a restart.
- In a venue with no signers, any member's roster note sets `roster_error`.
- A member that answers only small echoes counts as unreached on its own word, which can make honest nodes say `degraded`.
- Nothing was run on lenders, posts, watchers' pages, handshakes, time notes or real groups of relays.
