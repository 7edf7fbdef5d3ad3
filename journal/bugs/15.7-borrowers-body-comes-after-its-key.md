# 15.7: In a burst, a borrower's bodies come after their key

The tester of senders and posts, a model, found it. Its grade is Promise.

## The promise

docs/posts.md says that a borrower's peers get the sealed batch at once, and that the lenders' shares open it at the instant.

## How it shows

A borrower has a link of 100 Mbit/s, and its setting says so. It gets 100 orders of 1 KB at once. Two peers read 21 ms apart, and 6 ms apart with 40 orders. The borrower says `fair` at first, and then `degraded`, for the false reason that its host needs cores of its own.
If it does not borrow, they read 0.3 ms apart.

## The cause, before the fix

`Booking::book_at_once` in crates/proto/src/publish/booking.rs books a body for each peer in turn, and never moves the instant, as `book_body` and `book_timed` do.
`Planner::lead` allows nothing for the time that the bodies take on the link. The shares then wait behind the bodies in `feed::book`, which does not move the instant either.

## The fix

`book_at_once` now moves the instant by whole ticks, until the last body has left before the shares must, and each body has the time to reach its peer. A large body's datagrams are also spread over the time that they take on the link, where they had all left at once.

A borrower's orders wait longer by about the time that their bodies take to leave.

The test is `a_borrowers_instant_waits_for_its_bodies`. On real daemons, in one run, two peers read 0.8 ms apart, and the borrower said `fair` after every burst.
