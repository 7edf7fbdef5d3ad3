# 116.3: A start with a fast clock lengthens the first orders' expiries

A tester, a model, found it at 5e0ff512, in a record of clients on real daemons.

**Promise.** A quote with `expires_in_s=0.3` does not count if it reaches the tape later than that. No promise depends on a node knowing the time of day.

**How it shows.** One node of four starts again with its clock 20 s fast, and is cut off for 5 s as soon as it takes orders. Its first quotes have true instants, but are signed with an expiry of 20.3 s. They count on the tape at an age of 6 s. Three runs had 6, 8 and 14 such quotes of 40, which came from Python and from the command. With a true clock, none counted.

**Cause.** This is by reading. A waiting client connects before the node knows the venue's time, so its steady clock begins at the host's time. The node then learns the venue's time and takes orders. But `SteadyClock::poll_skew` tells a fall of the skew only with the next heartbeat, up to 0.5 s later. Until then the client reckons `expires_ns` from the old skew, and the node signs it unchanged.

**Script.** It showed the bug in four runs of five, and in neither of two controls.

## The fix

| Option | Outcome |
|---|---|
| Tell the fall at once | Not built. Orders in flight still have the old expiry |
| Correct the expiry by the skew that was last told | Not built. The node cannot know which skew an order in flight went by |
| Close every connection at a fall | Not built. Subscribers, and publishers with no expiries, have nothing stale |
| **After a fall of over 10 ms, close a connection that has sent an expiry, or that sends one within 60 s** | Built, on the rule for clients with no steady clock. The libraries reconnect and reckon anew |

The fall must show against both the raw and the slewed clock. Otherwise a raw clock that is 4% fast would close such connections at every heartbeat.

That alone missed writers, which kept a turn's first expiry for every later attempt. They now send the earlier of that and a fresh reckoning.

**Measured.** In three runs each of the script, 8, 8 and 40 stale quotes counted at 475c4788, and none with the fix. The script is deleted.

**Tests.** `an_expiry_that_was_reckoned_before_the_time_fell_is_never_taken` in `crates/api`, and `an_expiry_is_shortened_if_it_was_reckoned_before_the_nodes_time_fell` in each library. The expected failure in `steady.rs` asked for the first option, so a test of the threshold has its place.

## State

It is fixed.
