# 181.10: New clerks set the venue's time back

A tester, a model, found it on real daemons.

**How it showed.** All clocks were 0.9 s fast and were corrected, so the venue's time stayed ahead. The signers named four other clerks, and it fell by 0.89 s at once. In one run 39 orders were displaced.

**Cause.** A clerk had a lead only if it had seen its own clock fall as a clerk, or was over a second behind the tape. A member that had merely gone by the clerks' lead told its bare clock. So did a clerk that had lost its lead with its disk or in a reboot.

**Fix.** A member's lead is whatever it adds to its clock to get the venue's time. It tells that time from when it is named, and keeps the lead in office, where it fades like any other. That also covers old clerks whose clocks are still fast. A clerk in office that has no lead takes up the one that most clerks have, if its own clock is at least that far behind. We first let it take any part of that lead. Clerks whose clocks were still fast then took up the error of their lopsided routes, and the time of seven clerks gained 19 ms.

**What it costs.** A clerk that took office with a slow clock repeats the others' time until its clock is set right, as one whose clock has fallen does.

**Tests.** `the_time_goes_on_when_other_clerks_take_office` and `it_goes_on_when_the_clerks_lose_their_leads_one_by_one`, in `crates/replica/src/venue_time/tests.rs`.
