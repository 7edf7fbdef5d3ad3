# 81.8: Python rejects every proof once a roster has named lenders

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** Anyone who has the venue file can check who signed an order, and `verify_batch` does that in Python.

**How it shows.** After `evencast venue lenders` in a running venue, `verify_batch` raises `NoEvidence` for a true batch, and says that the venue file is not valid. `evencast verify` takes the same proof with the same file. A venue file keeps all its rosters, so that lasts for good. If the founding names the lenders, Python says instead that roster 1 lacks signatures.

**Cause.** `_FIELDS` in `_roster.py` is a second copy of the enum `Change`, and lacks `set_lenders`. `_founding_digest` leaves the lenders out too. By reading, it also lacks `restart_tape` and `set_wire`, so a restart of the tape or a switch of the wire would do the same.

**Fix.** Python knows `set_lenders`, `restart_tape` and `set_wire`, in amendments and in the founding. The list is still a second copy, since the library must verify without the binary. So a test now asks the binary's parser for every kind of change and its fields, and compares them.

**Test.** `test_rosters_that_name_lenders_and_restart_the_tape_verify` and `test_the_library_knows_every_kind_of_change_and_each_of_its_fields` in `clients/python/tests/test_evidence.py`. No test signs a switch of the wire.
