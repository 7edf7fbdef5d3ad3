# 75.2: A node cannot start while a third of the members are absent

Two testers, both models, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Four clerks ran, and three other members did not. A clerk that restarted refused every order as `catching_up`, while the tape moved. Members that had been admitted and had never run counted too, and so did those that had not upgraded yet.

**Cause.** A starting node compared its chains with two thirds of up to twelve members, and waited for them without limit. That poll was older than the tape. The search for retired batches likewise needed two thirds of a publisher's assessors.

The poll was wrong in the other direction too, which nobody had reported. Twelve members that restarted together, out of the clerks' reach, told each other that they had caught up.

**Fix.** The comparison now only tells a node what to fetch. It has caught up once its own opening is final, and it holds the roster that the tape names. A search turns to the clerks when members do not answer. See [absent members](../absent-members.md).

**Tests.** crates/proto/tests/venue/absentees.rs. Each of its tests failed before the fix.
