# 203.2: One member keeps a returning node from its rosters

A tester, a model, found it at 9908af50, on unchanged daemons. It needs no altered build and no key, but only a member's address. It breaks the promise that a node which was away while its peers changed needs no new venue file.

**How it shows.** A node was away while four peers moved to new addresses. A fifth member, which is nearer, answers each of its questions with junk letters that repeat the question's token, at about 3,500 a second. The node was kept out for 49 s in one run, and for all of 60 s in two, and was back 5 s after the junk ended. With about half as much junk it was out for 10, 30 and over 60 s. With another token in that junk it was back in under 6 s, in three runs of three.

**Cause.** `Letters::open` (crates/roster/src/gossip/letters.rs) charges a letter that repeats a recall's token to that recall's budget, before it checks the tag. The fix of [186.3](186.3-junk-letters-keep-a-node-out.md) takes the token for a secret, but a poll shows it to every member that is asked. The honest answers then find the budget spent.

**Elsewhere, by reading.** All known keys share one budget, so one member can also keep honest nodes from answering the returning node's questions.

**Fix.** A recall reads answers only under the keys that it has written to, checks their tags with the secrets that it then agreed, and gives each key a budget of its own. So a forgery costs one hash, and spends nothing. Among other letters, each known key has an equal part of the budget, and the pieces that are served have a budget apart from the questions.

**Tests.** `a_voter_that_repeats_the_token_does_not_keep_a_node_from_the_other_answers` and `a_member_that_floods_the_others_with_questions_does_not_keep_them_from_answering`, in crates/roster/tests/rosters/letters.rs. With the fix, the tester's script had the node back after 5.4 s.
