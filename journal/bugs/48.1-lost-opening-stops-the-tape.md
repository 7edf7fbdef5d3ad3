# 48.1: An opening that loses stops the tape until the clerks restart

A model found it by reading, before it was released. Its grade is Stall, and it is fixed.

**Cause.** A desk dropped an opening as soon as a rival was final. Reports on later slots had named it already, and no block can be made from a counted row without its batch.
An offered batch was also named until the very report in which the desk gave it up.

**Fix.** A desk keeps such an opening until the tape has passed its reports, and stops naming an offer that is astray, as it does any other batch.
Against the whole kind, clerks that are a quorum and make no block for about 12 s retract their undecided reports, as a restart would. Only the desk's part of that has a test.

**Test.** `a_report_that_names_an_opening_can_be_decided_after_that_has_lost` in `crates/tape/tests/rules/desks.rs`.
