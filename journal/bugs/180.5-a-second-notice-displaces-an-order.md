# 180.5: A slow sync at ten clerks or fewer displaces orders, and answers get ahead of them

A tester, a model, found it at 8faa7a69 on real daemons.

**How it showed.** Four clerks' syncs took up to 150 ms. Of 60 orders that every clerk had in time, 11 to 18 were displaced, and up to 13 answers came first. Eleven clerks displaced none.

**Cause.** Up to ten clerks get each notice twice. A desk forgot a notice as soon as its batch came, so a copy that was read after the batch passed for a rival whose batch was withheld. The clerk then called that batch late, and its publisher's batches of the next 50 ms too. A late batch that was read before its notice did the same. The fix of [121.1](121.1-a-clerk-reports-before-it-has-read.md) had allowed for either order, but for only one notice.

**Fix.** A desk keeps one record for each instant and seal, of whether a notice came in time and when the batch came. So neither their order nor their number matters. The records no longer stay for 2 s, but only while a rival of theirs has yet to be reported.

**Test.** `a_notice_counts_once_whenever_its_copies_are_read` tries each order.

The tester's script passes with the fix, and so does its control. The release displaced 23 of 60 in the same hour.
