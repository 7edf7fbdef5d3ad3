# 180.8: A link takes a clerk's new run for its old one, and never acknowledges it

A tester, a model, found it at 8faa7a69 by reading. It saw a peer send 6.4 MB around a clerk's return to office, against 0.8 MB around a handover. The tape did not slow.

**Cause.** A note whose number was up to 2^20 behind the highest passed for one that had been overtaken. An acknowledgement covers only 64, so such notes were sent again until their numbers had caught up. One start in 4,096 draws such a number, and a peer that was removed and added again always got one.

**Fix.** A note that is too far behind to be acknowledged begins a new run. A peer that is added again gets new numbers.

**Test.** `a_new_run_is_acknowledged_though_its_numbers_are_a_little_behind_the_last_ones`.
