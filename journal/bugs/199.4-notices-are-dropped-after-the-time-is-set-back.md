# 199.4: A clerk drops honest notices after its time is set back by 2 to 4 s

A model [found it by reading](../checking-the-clerks-fixes.md).

**Cause.** The gate kept the time until which each publisher had paid for its notices. After such a step that looked like a flood, for up to 2 s, so the clerk could call none of that publisher's batches on time.

**Fix.** The gate keeps what each publisher owes, which a step does not change.

**Test.** `no_honest_notice_is_dropped_however_far_the_time_is_set_back`.
