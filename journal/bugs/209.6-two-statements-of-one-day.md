# 209.6: Of two statements of one day, the last one named wins

A tester, a model, found it in 0.5.0.

**How it showed.** A provider signed a last link of 1,200 us, and corrected that to 120 on the same day. Given both files, `venue requests` listed 1,200 and did not mention the other. That member would read every order 1 ms early.

**Cause.** A statement is dated by its day alone, and the reader replaced one by any that was not older.

**The fix.** If the newest day has two statements that differ, the command names both files and proposes nothing. That holds only for a site that it would use, and a statement of a later day settles it.

**The test** is `two_statements_of_one_day_that_differ_are_refused_unless_there_is_a_later_one`.
