# A manual that a newcomer can read

**The problem.** A model tried the documents as a new user would, and could not tell from the README whether Evencast works. Two thirds of it was known issues, in terms that it had not defined. The README and docs/ had 54,000 words in 21 files, and most of them retold the code's branches, since each fix had added a sentence.

**The choice.** There is one page for each thing that a reader sets out to do, and one page defines the terms that the others use. That came to about 16,000 words by `wc -w`, which counts code and table rules too. Writers, tokens, the archive and upgrades then brought it to 17,500, where the aim was 15,000.

| What | Where it went |
|---|---|
| How distance is measured, and the formats of the wire and the log | Beside their crates, with no change but their links |
| The reasons behind relays, starts, overload, clerks, rosters, posts and the review | Shorter pages beside their code |
| Six pages on measuring, attacks and tests | testbed/README.md |
| Nineteen tables of figures | Ten small ones. `bench/figures.py write` still makes the whole set from the stored results |
| What `--help` or an error message already says | Cut |

| Question | Options | Why this one |
|---|---|---|
| The package's links into the source were dead | Ship all that they reach, or forbid such links, or **rewrite them when packing** | The first pulls in the journal's 290,000 words. With the second, nothing would check those paths |
| A separate walk-through repeated the commands of two other pages | Keep both, or **make it those pages' own examples** | The test now runs the very commands that a reader looks up |
| A script wrote the page of figures, for one commit only | Shorten the script's tables, or **select by hand** | The newest figures are of nine commits, and some come from other tools. The cost is that copying can go wrong |

**What the rewrite found.**

- The known issues lacked what is left of 5.3, 38.1, 49.2, 49.7, 49.8 and 50.3. The files in bugs/ have no uniform line for their state, so a model had to read them, and no test holds the list to them.
- Five rows of the binary protocol's table stood under another heading, where they did not render.
- No test ran the commands of the first venue, which are the first that a new user types. One does now.
- The commit of most figures, 0084476, is no longer in the history. Nobody had noted a commit for the tape's figures, so the page names those that recorded them.

## The manual of 0.5.0

**The problem.** The fixes and features since 0.4.0 had brought the manual to 21,900 words, where the limit was 20,000. The changelog had 8,800, since each fix had added a line to one flat list. A trader's first page ran three nodes on loopback, which shows nothing of a worldwide venue's hold or its time to confirmation.

| Question | Options | Why this one |
|---|---|---|
| The first page is to use `lab up`, which the production build leaves out | Ship the lab in the package, or drop the three-node page, or **keep both pages** | The package must have no hooks for attacks. The three-node page is also the only walk that runs `venue new` from the installed package, so it stays as the trial, at 250 words in place of 550 |
| `late` meant a copy after its instant, an order that lost its place on the tape, a retry after a long time, and an engine that starts after the others | Rename the tape's field, or **change the prose** | Released clients read the field `late`. So prose and `status` now call such an order *displaced*, and the field's entry says so. The other two uses got plain words |
| `share` meant a firm's part of the venue, and a lender's part of a key | | The first is a command's name, so the second became *part* |
| The table of metrics repeated the alert rules | Keep both, or **list only what the rules do not explain** | Each rule already has its threshold and its summary, and a test checks the names in both |
| The known issues had grown to 2,460 words, in the order in which they were added | | Bugs of one cause now share a line, worst first, each with its condition and its size. That took 1,830 words, and the rest is in each bug's file |
| The changelog listed 89 fixes | Keep them, or **name each kind once, under its reader** | Each has a file in bugs/. Every upgrade step of every release stays, and those are most of what is left |

The steps of 0.4.0 for owners of posts had stood among its features, where an operator who read only "Upgrading" missed them. They are now steps.
