# 95.1: an owner on a new disk makes its distant peers late while a post is down (open)

**Found by** a developer, a model, as what the fix of [78.3](78.3-restart-with-a-dead-post.md) leaves.

**How it shows.** An owner starts with no `post-estimates`, on a new disk or for the first time since 0.4.0, while one post is down. It credits no distant peer over 1 ms until that post is back or revoked. It says `degraded`.

**Why no fix is possible.** Take two networks that differ only in where the dead post stands. In one it is beside a member, and in the other it is far from everybody. The post answers nothing, so the owner and its other posts see the same in both, and send alike. If they credit that member in full, then in the first network a member that floods its post reads early by all the lopsidedness of the longer leg. If they do not, it is late in the second. Being late is the safe one.

Timing the post's listed site would give only its distance from each host. In the tester's venue the post was 51 ms east, and the member 61 ms west, and by such figures they may be neighbours. Only a host near one of the two could tell, and that may be just the member itself.

`evencast posts revoke` ends it at once, since the operator then says that no peer is to have that post.

**Test.** `so_does_one_that_starts_on_a_new_disk_while_a_post_is_down` is expected to fail.

## State
No fix is possible without a record of where the post was.
