# 20.6: a late retry is published twice if its id was made while the trader's clock was ahead

The fifth clients tester, a model, found it. Its grade is Wrong. It is a way round the fix of 3.5.

## The promise

docs/client-api.md says that a retry after 90 s "is not published twice either". Its only exception is an id of your own whose order is past retention.

## How it shows

`evencast publish` sends an order while its clock is a minute ahead, and the clock is then put right. After 165 s and 5,000 other orders, `publish --retry` is confirmed under a new number, and subscribers see the order twice, although the log holds the first attempt.
With the right clock the retry stays unknown, and the order is shown once.

## The cause

`ids::age` in crates/client/src/publisher/ids.rs and `_age_s` in clients/python/src/evencast/_publisher.py compare the id with the wall clock, so the retry seems under 150 s old and is sent with a live deadline.
`Connection::publish` in crates/api/src/connection/requests.rs does not search the log for an id that tells its age. By the code, a retry from a second host whose clock is 10 s behind does the same.

## The fix

A node now searches its log for every retry that its core does not know, whoever chose the id. An id's age then matters only past retention.

Such a retry waits for the search. A library's own repeat of an accepted order does not, since it no longer calls that a retry: the library knows its age by a monotonic clock, and the node never calls a library's id old.

`an_id_of_a_librarys_is_sought_too_since_its_clock_may_have_been_wrong` in crates/api/tests/server shows it. The tester's script passed.
