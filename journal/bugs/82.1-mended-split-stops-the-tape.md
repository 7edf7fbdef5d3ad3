# 82.1: Mending two rosters of one number can stop the tape

A tester, a model, found this in release 0.4.0. It is open.

- **Promise.** governing.md says to agree on which roster stands, delete `rosters.toml` at each node that has the other, and start it with the right venue file.
- **How it shows.** Three of four clerks take a roster 2 that names other clerks, and confirm an order. After those steps all five nodes run, but they refuse orders as catching up. `status` says that the tape "needs 0 of its 0 clerks". We watched for 36 s.
- **Cause.** It is not traced. Probably the stored tape names a committee of roster 2, which the roster that stands does not have.
- **Script.** tests/open_bugs/operator_finds/mended-split-stops-the-tape.py showed it in 3 of 3 runs, and its control passed in 3 of 3.
