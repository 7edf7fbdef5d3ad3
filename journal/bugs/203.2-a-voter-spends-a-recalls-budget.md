# 203.2: One member keeps a returning node from its rosters (open, no test in CI)

A tester, a model, found it at 9908af50, on unchanged daemons. It needs no altered build and no key, but only a member's address. It breaks the promise that a node which was away while its peers changed needs no new venue file.

**How it shows.** A node was away while four peers moved to new addresses. A fifth member, which is nearer, answers each of its questions with junk letters that repeat the question's token, at about 3,500 a second. The node was kept out for 49 s in one run, and for all of 60 s in two, and was back 5 s after the junk ended. With about half as much junk it was out for 10, 30 and over 60 s. With another token in that junk it was back in under 6 s, in three runs of three.

**Cause.** `Letters::open` (crates/roster/src/gossip/letters.rs) charges a letter that repeats a recall's token to that recall's budget, before it checks the tag. The fix of [186.3](186.3-junk-letters-keep-a-node-out.md) takes the token for a secret, but a poll shows it to every member that is asked. The honest answers then find the budget spent.

**Elsewhere, by reading.** All known keys share one budget, so one member can also keep honest nodes from answering the returning node's questions.

**Options.** Check a known key's tag first, as is done for other letters, and give each key its own share of each budget.

**Test.** `tests/open_bugs/t3member_finds/a_voter_spends_a_recalls_budget.py`.
