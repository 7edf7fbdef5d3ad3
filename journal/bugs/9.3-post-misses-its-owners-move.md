# 9.3: A post that missed its owner's move stays silent for good

The tester of the operator's tools, a model, found it. Its grade is Stuck.

## The promise

docs/posts.md says that a post gets signed rosters from its owner, and docs/guarantees.md that a venue recovers once its faults end.

## How it shows

The signers move a member while its post is down. Both then run, but `evencast posts` calls the post silent for good, so its peers are late. The same
happens to a post that followed the move and later gets a new disk (NEW_DISK=1), since its venue file is still the old one. A post that runs through
the move and is restarted afterwards comes back.

## The cause

`Service::handle_call` and `Service::send_roster_note` in crates/proto/src/post/service/mod.rs answer at the owner's address in the post's own roster,
and not where the datagram came from. So the post's request for the roster that holds the new address goes to the old one.

## The fix

With each call to a silent post, the owner of a signed venue also sends its address, in an unsealed note. The post asks for rosters there as well. It sends
only short questions to that address, so a forged note cannot aim a roster's pieces at a stranger. Answering a datagram's source would have changed every driver of the post.

The test is `a_post_follows_a_change_of_key_or_a_move_that_it_missed` in `tests/operate/posts.rs`.
