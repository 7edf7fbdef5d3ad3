# 15.4: A running post ignores an owner that was admitted again

The tester of the operator's tools saw it once, and the tester of senders and posts repeated it. Both are models. Its grade is Stuck.

## The promise

docs/guarantees.md says that a venue recovers once its faults end, and that a barred member comes back by being removed and admitted again. docs/posts.md says that a post needs nothing done when its owner changes its key or moves.

## How it shows

A member is removed, and admitted again under its old name. Its post names it as an owner and has the new roster, but the owner calls the post `silent` until the post is restarted. The post's peers are late meanwhile.

## The cause, before the fix

`run` in crates/node/src/post/mod.rs turns the owners' names into ids once, at the start. `Post::set_roster` in crates/proto/src/post/host.rs makes no service for a name that has a new id.
By the code, the same befalls an owner that is not yet in the roster with which a shared post starts.

## The fix

At each new roster the daemon looks its owners' names up again, and `Post::add_owner` starts a service for each id that has none. The old id's service stays, and is idle.

A post that takes signed rosters heard of them only in its owners' sessions, so one whose only owner had been removed never learned of its return. An owner now offers its rosters to its posts [by letter](../letters.md) too.
`a_post_hears_from_an_owner_that_was_admitted_again_and_a_stranger_gets_no_roster` in the roster crate shows that. A post also starts while its owners are gone, so that it can hear of their return.
`a_post_whose_only_owner_was_removed_serves_it_once_it_is_admitted_again` in tests/operate/posts.rs shows both on real daemons.

The test is `a_running_post_takes_on_a_new_owner`, which covers the state machine and not the daemon's look-up. On real daemons, in one run, the owner called its post `fit`.
