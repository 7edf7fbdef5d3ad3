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
