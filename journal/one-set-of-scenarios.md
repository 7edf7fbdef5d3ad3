# One set of scenarios for every client

Each library had tests of its own, so a bug that was mended in two came back in the third. JavaScript repeated 8.5, 12.7, 24.3, 60.6, 79.3 and 79.8. The shared cases that we had could only publish one order, or read up to `live`, so none had a writer or a running reader.

Each library now has a small program, `one_step`, which takes its step as JSON and prints the WebSocket's messages. The commands already speak that way, and a page in Chromium imports the JavaScript program. `clients/python/tests/every_client.py` puts them behind one face. A case starts one venue and runs all the clients through the same fault at once, which costs little more than one client would.

| File | Its cases |
|---|---|
| `test_every_client.py` | Retries, expiries, tokens and lost disks |
| `test_every_writer.py` | Failovers, fencing, openings, timeouts, auctions, far links, pauses, clocks, rates, a tape that waits, a new tape, backlogs and withdrawn tokens |
| `test_every_reader.py` | Prefixes, health, archives, lost disks, pauses, clocks, far and slow links, retired blocks and the causes of failures |
| `test_endpoints.py` | The choice of a node, beside scripted ones |
| `test_browser.py` | Hidden tabs, connections that are held back, and the example page |

Cases that take minutes, or that use a lease of 1 s, are marked `slow` and stay out of CI.

| Option | Why not |
|---|---|
| Scenarios as data, played by each library against a scripted node | It needs an interpreter in each language, and a script says only what its writer expects of a node. The cursors' stories do this, where the rules are pure |
| One venue for each client | It would name the failing client better, at four times the time. A failure now carries the client's name |

## What it found

- Rust's readers starved a writer on the same thread, as JavaScript's did ([187.2](bugs/187.2-javascript-backlog-ends-a-lease.md)). The report had thought it JavaScript's alone.
- All three libraries could tell a far subscriber `on_time` just after it had connected ([210.9](bugs/210.9-a-waiting-heartbeat-hides-the-way.md)).
- An opening could outlast its timeout in every client but JavaScript ([210.10](bugs/210.10-an-opening-outlasts-its-timeout.md)). We found that while looking into one run of 20 in which a writer did not give up beside a paused clerk. That run had no change of firm, so this is not its cause, and 318 further runs passed. Its shell ended at about that moment, which may have woken the clerk.
- A JavaScript writer opened with nodes of two firms, and would have lapsed at its first failover.
- Three older cases had a race. They killed both clerks and then started their subscribers one by one, and a node that has lost its clerks for 3 s replays no writer's order. The subscribers are now live before the fault.

## What is still tested in one client only

The rules of `subscribe --output` about files and pipes, Python's signals and its understudy, and the cases that move a trader's own clock. JavaScript has no plain publisher, so the cases of retries use a stock WebSocket in its place.
