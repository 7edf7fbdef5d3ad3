# 22.7: A post that was down never hears that its owner was admitted again with the same key

The sixth tester of the operator's tools, a model, found it. Its grade is Stuck. It is a way round the fix of 15.4, and no regression.

## The promise

docs/posts.md says that a post takes on an owner that is removed and admitted again under the same name.

## How it shows

While its post is down, a member is removed, and admitted again with its name, key and address, as a member that barred itself by running two nodes may be. `review` warns of the key, and the signers may still sign.
The post then stays on its old roster, and the owner calls it `silent` for as long as the script waits, which is 25 s. With a new key, the post catches up by itself. By reading, a post with a new disk and its old venue file goes the same way.

## The cause

`Letters::handle_letter` in crates/roster/src/gossip/letters.rs passes over an offer from a key and address that its own roster lists, since a session should serve. The sender has a new id, so none opens.

## The fix

A post follows an offer whoever it seems to be from. `a_post_hears_from_an_owner_that_has_a_new_id_and_its_old_key` in crates/roster/tests/rosters/letters.rs shows it. The tester's script passed.
