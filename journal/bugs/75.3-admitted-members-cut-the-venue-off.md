# 75.3: Admitting members that do not run yet stops the venue

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Four founders admitted twelve firms. All four then refused every order as `cut_off`, while the tape moved.

**Cause.** A node called itself cut off unless a third of all listed members answered.

**Fix.** No member's silence counts. A node is cut off if nobody answers, or if few members do and most of the clerks in office do not. See [absent members](../absent-members.md).

**Tests.** `a_venue_starts_and_trades_though_most_members_have_never_run` and `a_bare_quorum_of_clerks_is_not_cut_off_when_all_others_stop`, in crates/proto/tests/venue/absentees.rs. Both failed before the fix.
